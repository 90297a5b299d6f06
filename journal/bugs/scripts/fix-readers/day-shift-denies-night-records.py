#!/usr/bin/env python3
"""A record is saved while 11 of 20 members are off. Its 9 holders go to sleep and the 11 come back: they must not say "not found" (B27). --control leaves one holder awake."""
import sys
sys.dont_write_bytecode = True
from common import *


def main(net, control):
    nodes = net.grow(20)
    net.settle()
    time.sleep(20)
    day, night = nodes[:option("day", 11)], nodes[option("day", 11):]
    each(lib.Node.stop, day)
    time.sleep(30)
    wait(lambda: night[0].put(key(0), [lib.address(1)])[0] == 200, 120, "the record to be saved")
    time.sleep(10)
    each(lib.Node.pause, night[:-1] if control else night)
    each(lambda n: n.start().ready(), day)
    time.sleep(option("seconds", 240))
    results = collections.Counter()
    for _ in range(5):
        results.update(each(lambda n: n.find(key(0))[0], day))
        time.sleep(5)
    say(dict(results), "and they list", {n.status()["contacts"] for n in day})
    each(lib.Node.resume, night)
    wait(lambda: day[0].find(key(0))[0] == 200, 120, "the record to be found once its holders are awake")
    if results[404]:
        return "while all holders of a saved record were asleep and still listed, lookups gave %s" % dict(results)


lib.run(main)
