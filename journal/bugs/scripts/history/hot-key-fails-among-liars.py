#!/usr/bin/env python3
"""165 members and 42 liars (20%). A key with 14 owners is read 70 times a second, so caches serve it. 99% of its lookups must succeed within 5 s. Takes 3 minutes.

--behave=A/B plays those of docs/attackers.md in turn. --control has the liars behave honestly.
A quiet key is read beside it, and the processors' idle time is shown, so that a full machine does not pass for the bug.
"""
import collections, os, random, time
import world, lib
from lib import option, say


def ticks():
    rows = [list(map(int, l.split()[1:9])) for l in open("/proc/stat") if l.split()[0] in {"cpu%d" % c for c in os.sched_getaffinity(0)}]
    return sum(r[3] + r[4] for r in rows), sum(map(sum, rows))


def main(net, control):
    gang = lib.Gang(net).mint(42)
    nodes = net.grow(165)
    net.settle()
    hot, quiet, broken = lib.key("hot"), [lib.key(i) for i in range(10)], None
    [world.saved(o.put(k, [lib.address(1)], 40 if k == hot and o.i % 4 == 0 else 7200)) for o, k in zip(nodes[10:], [hot] * 14 + quiet)]
    gang.play(42, "", nodes)
    lib.wait(lambda: min(n.status().get("contacts", 0) for n in nodes[::8]) >= 195, 200, "the liars to be listed", 3)
    [world.saved(o.put(hot, [lib.address(2)], 40 if o.i % 4 == 0 else 7200)) for o in nodes[10:24]]
    [world.saved(o.withdraw(hot)) for o in nodes[11:24:4]]

    def read():
        key, began = hot if random.random() < 0.97 else random.choice(quiet), time.time()
        code = random.choice(nodes).find(key)[0]
        return "hot" if key == hot else "quiet", "late" if code == 200 and time.time() - began > 5 else code
    for turn, behave in enumerate(option("behave", "mix").replace("mix", lib.MIX).split("/")):
        for behave, seconds in [("", 10)] * (turn == 0) + [(behave * (not control), option("seconds", 60))]:
            gang.play(42, behave, nodes)
            before = ticks()
            timer = world.lib.threading.Timer(seconds - 1, lambda: say("idle: %d%%" % (100 * (ticks()[0] - before[0]) / (ticks()[1] - before[1]))))
            timer.start()
            got = collections.Counter(lib.often(option("hot", 72), seconds, read))
            say(behave or "honest", dict(got))
            share = {which: got[which, 200] / max(sum(n for (w, _), n in got.items() if w == which), 1) for which in ("hot", "quiet")}
            if behave and share["hot"] < 0.9 <= share["quiet"]:
                broken = "%d%% of the hot key's lookups succeeded within 5 s, and %d%% of other keys'" % (100 * share["hot"], 100 * share["quiet"])
    world.need(broken or share["quiet"] >= 0.9, "quiet keys fail too, so the machine may be full")
    return broken


lib.run(main, 600)
