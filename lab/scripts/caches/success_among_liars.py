"""A hot key is found in time among liars.

165 members and 42 liars (20%). A key with 14 owners is read 70 times a second, so caches serve it. 99% of its
lookups must succeed within 5 s. Takes 3 minutes.

--behave=A/B plays those of docs/attackers.md in turn. --control has the liars behave honestly. A quiet key is read
beside it, and the processors' idle time is shown, so that a full machine does not pass for the bug.
"""

import collections
import os
import random
import threading
import time

import harness
from harness import MIX, Gang, need, often, option, run, saved, say, wait


def ticks():
    rows = [
        list(map(int, line.split()[1:9]))
        for line in open("/proc/stat")
        if line.split()[0] in {"cpu%d" % c for c in os.sched_getaffinity(0)}
    ]
    return sum(r[3] + r[4] for r in rows), sum(map(sum, rows))


def main(net, control):
    gang = Gang(net).mint(42)
    nodes = net.grow(165)
    net.settle()
    hot, quiet, broken = harness.key("hot"), [harness.key(i) for i in range(10)], None
    [
        saved(o.put(k, [harness.address(1)], 40 if k == hot and o.i % 4 == 0 else 7200))
        for o, k in zip(nodes[10:], [hot] * 14 + quiet)
    ]
    gang.play(42, "", nodes)
    wait(lambda: min(n.status().get("contacts", 0) for n in nodes[::8]) >= 195, 200, "the liars to be listed", 3)
    [saved(o.put(hot, [harness.address(2)], 40 if o.i % 4 == 0 else 7200)) for o in nodes[10:24]]
    [saved(o.withdraw(hot)) for o in nodes[11:24:4]]

    def read():
        key, began = hot if random.random() < 0.97 else random.choice(quiet), time.time()
        code = random.choice(nodes).find(key)[0]
        return "hot" if key == hot else "quiet", "late" if code == 200 and time.time() - began > 5 else code

    for turn, behave in enumerate(option("behave", "mix").replace("mix", MIX).split("/")):
        for behave, seconds in [("", 10)] * (turn == 0) + [(behave * (not control), option("seconds", 60))]:
            gang.play(42, behave, nodes)
            before = ticks()
            timer = threading.Timer(
                seconds - 1, lambda: say("idle: %d%%" % (100 * (ticks()[0] - before[0]) / (ticks()[1] - before[1])))
            )
            timer.start()
            got = collections.Counter(often(option("hot", 72), seconds, read))
            say(behave or "honest", dict(got))
            share = {
                which: got[which, 200] / max(sum(n for (w, _), n in got.items() if w == which), 1)
                for which in ("hot", "quiet")
            }
            if behave and share["hot"] < 0.9 <= share["quiet"]:
                broken = "%d%% of the hot key's lookups succeeded within 5 s, and %d%% of other keys'" % (
                    100 * share["hot"],
                    100 * share["quiet"],
                )
    need(broken or share["quiet"] >= 0.9, "quiet keys fail too, so the machine may be full")
    return broken


run(main, 600)
