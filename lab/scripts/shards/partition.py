"""Shards deny nothing that is saved beyond a partition.

--away of --nodes members are cut off, and save keys. One busy node has had shards since before the cut, and another
starts them --after seconds into it. Each is asked for those keys plainly, and with explain=true, which no shard
answers. With --kill=1 the members are killed in place of the cut, and the keys are absent ones, so the answers are
only compared. --liars of the members answer on both sides, and --day is for how many seconds all is well before.
"""

import collections
import threading
import time

import harness
from harness import Gang, Node, Setup, busy, each, option, run, say, sleep_until, wait


def main(net, control):
    net.flags += ["--upload-cap", "0"]
    nodes = net.grow(option("nodes", 80) - option("liars", 0) - 2)
    old, new = net.grow([busy.make_busy(net.new()) for _ in range(2)])
    net.settle()
    if option("liars", 0):
        Gang(net).mint(option("liars", 0)).play(option("liars", 0), option("behave", "withhold"), nodes)
    time.sleep(option("day", 30))
    busy.Load(old)
    wait(lambda: busy.shards(old), 60, "shards")
    time.sleep(5)
    away, keys = nodes[-option("away", 38) :], [harness.key(i) for i in range(60)]
    if option("kill", 0):
        each(Node.kill, away)
    else:
        net.block([(a.ip, b.ip) for a in away for b in net.nodes if b not in away])
    cut, done, wrong = time.time(), [], collections.Counter()
    save = lambda i: away[i % len(away)].put(keys[i], [harness.address(i)])[0] == 200 and done.append(keys[i])
    option("kill", 0) or threading.Thread(target=each, args=[save, range(len(keys)), 60], daemon=True).start()
    threading.Timer(option("after", 15), busy.Load, [new]).start()

    def ask(name, node, query):
        while time.time() < cut + option("seconds", 90):
            began, asked = time.time(), keys if option("kill", 0) else done[:]
            codes = collections.Counter(each(lambda k: node.find(k, query)[0], asked, 60))
            wrong[name] += codes[404] * (not option("kill", 0))
            say(
                "%3.0f s:" % (began - cut),
                name,
                dict(codes),
                "shards",
                busy.shards(node),
                "datagrams",
                busy.datagrams(node),
            )
            sleep_until(began + 4)

    each(
        lambda a: ask(*a),
        [
            (age + how, n, query)
            for age, n in (("old", old), ("new", new))
            for how, query in ((" shards", ""), (" itself", "explain=true"))
        ],
    )
    if not done and not option("kill", 0):
        raise Setup("the other side saved nothing")
    return ", ".join("%s denied %d saved keys" % w for w in wrong.items() if w[1])


run(main)
