"""Shards keep their node's marks, blocks and own words.

An uncapped node reads lists all the while, so that its shards make its lookups. Its marks, blocks and own words
must hold.
"""

import collections
import subprocess
import threading
import time

import harness
from harness import Node, each, need, run, saved, say, sleep_until, wait
from harness.answers import community, offer, shown, verdict, wrong


def main(net, control):
    nodes, _ = community(net, 72)
    node, tally, over = net.new(), collections.Counter(), False
    node.processors = 4
    node.start().ready()
    net.settle([node])
    need(node.call("PUT", "/v1/upload-cap", {"bytes": 0})[0] == 200, "no cap")
    filler = [harness.key("filler%d" % i) for i in range(40)]
    need(all(offer(nodes[0], k, 1) for k in filler), "saves")
    ports = lambda: [
        line.split()[3]
        for line in subprocess.getoutput("ss -uanp").splitlines()
        if "pid=%d," % node.process.pid in line
    ]

    def fill():
        while not over:
            began = time.time()
            node.raw("POST", "/v1/lookups", {"keys": filler * (1 if len(ports()) > 1 and started else 15) * 3})
            sleep_until(began + 0.5)

    started = False
    threading.Thread(target=fill, daemon=True).start()
    wait(lambda: len(ports()) > 1, 90, "shards")
    started = True
    time.sleep(5)
    say("ports", ports())

    def expect(what, key, owed):
        code, a = node.find(key)
        outcome = (
            "right"
            if code in (200, 404) and shown(a) == owed
            else "%d %s" % (code, a.get("reason"))
            if code > 404
            else "partial"
            if a.get("next") and all(owed.get(o) == v for o, v in shown(a).items())
            else "WRONG"
        )
        tally[what, outcome] += 1
        if outcome == "WRONG":
            wrong[what] += 1
            wrong[what] < 3 and say(what, code, shown(a), "for", owed)

    other = nodes[1]
    for i in range(25):
        key = harness.key(i)
        expect("absent", key, {})
        theirs = offer(other, key, 1)
        expect("new", key, theirs)
        for n in 1, 2:
            own = offer(node, key, n)
            expect("own", key, {**theirs, **own})
        node.command("block", other.peer)[0] and say("block failed")
        expect("blocked", key, own)
        saved(node.withdraw(key))
        expect("blocked and withdrawn", key, {})
        node.command("unblock", other.peer)
        expect("unblocked", key, theirs)
    say(dict(tally), "ports", len(ports()))
    # The holders go back to before updates and withdrawals that the node has seen:
    # through a shard, or by itself with explain.
    tally.clear()
    keys = [harness.key("back%d" % i) for i in range(40)]
    need(all(offer(other, k, 1, renew=False) for k in keys), "saves")
    time.sleep(5)
    each(lambda n: (n.pause(), n.disk.backup(), n.resume()), nodes, 4)
    time.sleep(8)
    for i, k in enumerate(keys):
        need(offer(other, k, 2, renew=False) if i % 2 else other.withdraw(k)[0] == 200, "updates")
        code, a = node.find(k, "explain=true" * (i % 4 > 1))
        need(shown(a) == ({other.peer: [harness.address(2)]} if i % 2 else {}), "a first look")
    each(Node.kill, nodes)
    each(lambda n: (n.disk.restore(), n.start().ready()), [n for n in nodes if n is not other], 8)
    for _ in range(5):
        time.sleep(10)

        def look(i):
            code, a = node.find(keys[i])
            old = any(
                r["addresses"] == [harness.address(1)] for r in (a.get("records") or []) + (a.get("unconfirmed") or [])
            )
            tally[
                "update" if i % 2 else "withdrawal", "by itself" if i % 4 > 1 else "shard", "ROLLBACK" if old else code
            ] += 1
            wrong.update(["rollback"] * old)

        each(look, range(len(keys)), 40)
    say(dict(tally), "ports", len(ports()))
    over = True
    return verdict()


run(main)
