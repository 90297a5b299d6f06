#!/usr/bin/env python3
"""Only 9 of 45 members are on. Some of them publish at once, and some after a restart. --control has them publish a minute later, without a restart."""
import collections, os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.environ["LANTERNWAY_BUGS"] + "/checked")
import common
from lib import *


def main(net, control):
    nodes = net.grow(45)
    net.settle()
    time.sleep(65)
    left, saved = nodes[:option("left", 9)], collections.Counter()

    def publish(when, n):
        began, keys = time.time(), [key((when, n.i, i)) for i in range(100)]
        n.batch(keys, addresses=[address(1)])
        results = each(lambda i: n.put(key((when, n.i, "alone", i)), [address(1)]), range(6))
        listed = n.saved(keys)
        say(when, n.i, "%.0f s" % (time.time() - began), collections.Counter((c, a.get("detail", "")[-70:]) for c, a in results), "of the list", listed)
        saved[when] += listed + sum(c == 200 for c, _ in results)

    each(Node.kill, nodes[len(left):])
    if control:
        time.sleep(60)
    each(lambda n: publish("running", n), left[:3])
    for n in [] if control else left[4:6]:
        n.stop()
        publish("restarted", n.start().ready())
    if +saved:
        return "with %d of 45 members on, records were called saved: %s" % (len(left), dict(saved))


run(main)
