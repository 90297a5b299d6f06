#!/usr/bin/env python3
"""32 members and 8 liars (20%). Six members miss the updates of 60 keys. Then all honest members are off, and those six start on their own disks 2 s before the rest. Takes 2 minutes.

A member must catch up before it serves (A11, B11), and from 60 s after all are back it must find saved keys like everyone else (A6, B10).
--control has the liars withhold in place of freeze, so that they tell no false size. --early is how many go first, --bits places the liars' IDs, and --rate is lookups a second.
"""
import collections, os, random, re, sys, threading, time
sys.dont_write_bytecode = True
sys.path.append(os.environ["LANTERNWAY_BUGS"] + "/checked")
from check import parse, stored
from common import lib, need, saved
from lib import option, say


def main(net, control):
    gang = lib.Gang(net).mint(8, key=lib.key(0), bits=option("bits", 0))
    nodes = net.grow(32)
    gang.play(8, "", nodes)
    lib.wait(lambda: min(n.status().get("contacts", 0) for n in nodes) >= 38, 120, "the liars to be listed", 2)
    net.settle()
    keys, early, rest = [lib.key(i) for i in range(60)], nodes[-option("early", 6):], nodes[:-option("early", 6)]
    publish = lambda n: lib.each(lambda i: saved(rest[i % min(len(rest), 20)].put(keys[i], [lib.address(n)])), range(len(keys)), 20)
    publish(1)
    lib.each(lib.Node.kill, early)
    publish(2)
    gang.play(8, "withhold" if control else "freeze", nodes)
    lib.each(lib.Node.kill, rest)
    time.sleep(3)
    net.grow(early, 0)
    time.sleep(2)
    net.grow(rest, 0)
    began, behind, got = time.time(), {}, collections.defaultdict(collections.Counter)
    gang.play(8, lib.MIX.replace("freeze,", "") if control else lib.MIX, nodes)

    def follow(n):
        mine = [k for k in keys if n.position in sorted([m.position for m in nodes] + [l["position"] for l in gang.liars], key=lambda p: p ^ net.point(k))[:20]]
        while True:
            if n.role() == "serving":
                has = {r.key for r in (parse(r["signed"]) for r in n.held()) if r.n == 2}
                lacks = sum(stored(k) not in has for k in mine)
                behind.setdefault(n, []).append((round(time.time() - began), lacks, len(mine)))
                if not lacks:
                    return
            time.sleep(1)

    def read():
        n, at = random.choice(nodes + early * 2), time.time()
        code, a = n.find(random.choice(keys), "online=false")
        old = any(r["addresses"] == [lib.address(1)] for r in a.get("records") or [])
        got[n if n in early else None, at - began >= 60]["old" if old else code] += 1
    [threading.Thread(target=follow, args=(n,), daemon=True).start() for n in early]
    lib.often(option("rate", 20), option("seconds", 75), read)
    for n in early:
        size, seen = re.findall(r'joined the network" size=(\d+)', open(n.data + ".log").read())[1:], behind.get(n, [])
        say("joined with", size, "serving (second, lacks, of):", seen[:1], seen[-1:], "lookups:", dict(got[n, False]), "from 60 s:", dict(got[n, True]))
    say("others:", dict(got[None, False]), "from 60 s:", dict(got[None, True]))
    early_servers = [n for n in early if behind.get(n, [(0, 0)])[0][1]]
    failing = [n for n in early if 2 * got[n, True][200] < got[n, True].total()]
    if early_servers or failing:
        return "%d of %d members served without updates that they should hold, and %d failed most lookups after 60 s" % (len(early_servers), len(early), len(failing))


lib.run(main, 600)
