#!/usr/bin/env python3
"""On a node with only IPv4 that has been restarted, a PUT for once under a new key names only /ip6/::, and so must fail.
A renewed PUT under that key follows 30 ms later, and gets 200. It must be listed, and later words must replace it.
With --control it follows after the first has failed."""
import sys
sys.dont_write_bytecode = True
sys.path.append(__import__("os").environ["LANTERNWAY_BUGS"] + "/owning")
from owner import *


def main(net, control):
    net.delay(0.04)
    nodes = net.grow(10)
    net.settle()
    owner, reader, keys = nodes[9], nodes[5], [key(i) for i in range(5)]
    owner.stop()
    owner.start().ready()
    net.settle()
    time.sleep(12)
    for k in keys:
        first = meanwhile(lambda: owner.put(k, ["/ip6/::/tcp/4001"], renew=False))
        first() if control else time.sleep(0.03)
        must(owner.put(k, ["/ip4/0.0.0.0/tcp/4001"], ttl=30), "the renewed offer")
        say("for once:", first()[0], first()[1].get("detail"))
    listed = len(owner.progress(keys))
    for k in keys[:3]:
        must(owner.withdraw(k), "the withdrawal")
    for k in keys[3:]:
        must(owner.put(k, [address(2)]), "the update")
    time.sleep(65)
    got = [offered(reader, k, owner) for k in keys]
    owner.stop()
    owner.start().ready()
    net.settle()
    time.sleep(35)
    say("after a restart:", [offered(reader, k, owner) for k in keys])
    if listed < 5 or got != [None] * 3 + [[address(2)]] * 2:
        return "the owner listed %d of 5 saved offers. 65 s after 3 saved withdrawals and 2 saved updates, readers get %s" % (listed, got)


run(main, 300)
