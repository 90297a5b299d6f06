#!/usr/bin/env python3
"""Eight members of 22 are on, and one of them was restarted earlier. Its PUTs for once under new keys must be saved, as its renewed ones are.
--control leaves out the restart."""
import sys
sys.dont_write_bytecode = True
sys.path.append(__import__("os").environ["LANTERNWAY_BUGS"] + "/owning")
from owner import *


def main(net, control):
    nodes = net.grow(option("nodes", 22))
    net.settle()
    owner = nodes[3]
    if not control:
        owner.stop()
        owner.start().ready()
        net.settle()
    time.sleep(20)
    each(Node.kill, nodes[option("left", 8):])
    owner.put(key("first"), [address(1)])
    time.sleep(30)
    failed = 0
    for i in range(16):
        must(owner.put(key(i), [address(1)]), "a renewed offer")
        code, answer = owner.put(key("once%d" % i), [address(1)], renew=False)
        say("for once:", code, answer.get("detail"))
        failed += code != 200
    if failed:
        return "%d of 16 PUTs for once were refused, while all 16 renewed ones were saved" % failed


run(main, 600)
