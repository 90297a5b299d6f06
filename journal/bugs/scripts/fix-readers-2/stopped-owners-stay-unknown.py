#!/usr/bin/env python3
"""Twelve of 40 members are switched off. After 65 s they must be offline (B17; limits.md admits unknown from a third on).
--control stops only two."""
import collections, time
from common import lib, say, each, option, key, need


def main(net, control):
    nodes = net.grow(option("size", 40))
    net.settle(share=1)
    owners = nodes[-(2 if control else option("off", 12)):]
    need(all(n.put(key(0), [lib.address(1)])[0] == 200 for n in owners), "a record was not saved")
    time.sleep(10)
    each(lib.Node.stop, owners)
    began, total = time.time(), collections.Counter()
    for at in 70, 85, 100, 115:
        lib.sleep_until(began + at)
        pages = each(lambda n: [r.get("online") for r in n.find(key(0), "online=true")[1].get("records", [])], net.up()[:20], 4)
        states = collections.Counter(s for page in pages for s in page)
        say("after %d s online is %s; unknown owners by reader: %s" % (at, dict(states), [p.count(None) for p in pages]))
        total += states
    need(total, "nothing was found")
    return total[None] > sum(total.values()) / 20 and "%d of %d verdicts on stopped owners were unknown" % (total[None], sum(total.values()))


lib.run(main, 300)
