#!/usr/bin/env python3
"""A node watches 120 keys. Their owner withdraws each, and provides it again as soon as that is saved. The control waits 4 s between the two. Round trips take 100 ms, and 5% of datagrams are lost (--loss=N)."""
import sys
sys.dont_write_bytecode = True
sys.path.insert(0, __import__("os").environ["LANTERNWAY_BUGS"] + "/calling")
from common import *


def main(net, control):
    net.delay(option("trip", 100) / 2000)
    nodes = net.grow(16)
    net.settle()
    reader, owner = nodes[3], nodes[4]
    keys = [key(i) for i in range(120)]
    each(lambda k: save(owner, k), keys, 4)
    watches = [time.sleep(0.05) or Watch(reader, "/v1/providers/%s?watch=true&online=%s" % (k, option("online", "false"))) for k in keys]
    wait(lambda: all(owners(w.last()) for w in watches), 60, "the first pages")
    for n in nodes[16 - option("off", 0):]:
        n.kill()
    if option("loss", 5):
        net.lose(option("loss", 5))

    def flap(i):
        if owner.withdraw(keys[i])[0] != 200:
            raise Setup("a withdrawal was not saved")
        time.sleep(4 if control else 0)
        save(owner, keys[i], [address("new")])

    each(flap, range(len(keys)), 12 if control else 3)
    stale = lambda: [i for i, w in enumerate(watches) if address("new") not in json.dumps(w.last())]
    for waited in range(10, 71, 10):
        time.sleep(10)
        say("after", waited, "s, stale:", stale())
        if not stale():
            return
    wrong = [i for i in stale() if address("new") in json.dumps(reader.find(keys[i])[1])]
    for i in wrong[:3]:
        say(i, [[r["addresses"] for r in l.get("records", [])] if "records" in l else l for _, l in watches[i].lines])
    if wrong:
        return "70 s after the last offer was saved, %d of %d watches do not show it, and a lookup on their node does" % (len(wrong), len(keys))


run(main, 500)
