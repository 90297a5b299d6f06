#!/usr/bin/env python3
"""Nine of 20 members are cut off, and go on running. Nobody may call them offline (B17; limits.md admits that only for under a third).
--control cuts nothing."""
import collections, time
from common import lib, say, option, key, need


def main(net, control):
    nodes = net.grow(option("size", 20))
    net.settle(share=1)
    beyond = nodes[-option("beyond", 9):]
    need(all(n.put(key(0), [lib.address(1)])[0] == 200 for n in beyond), "a record was not saved")
    time.sleep(5)
    if not control:
        net.cut(beyond)
    time.sleep(70)
    states = collections.Counter(r.get("online") for n in nodes[:5] for r in n.find(key(0), "online=true")[1].get("records", []))
    say("five nodes say that online is", dict(states))
    need(states, "nothing was found")
    return states[False] and "%d of %d verdicts called a running owner offline" % (states[False], sum(states.values()))


lib.run(main, 300)
