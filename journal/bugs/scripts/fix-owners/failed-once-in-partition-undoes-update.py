#!/usr/bin/env python3
"""An offer is updated while one other member is off. The owner's backup is restored, and the two come up cut off from the rest. A PUT
for once fails there. After the partition, the update must stand. With --control that PUT is left out."""
import sys
sys.dont_write_bytecode = True
sys.path.append(__import__("os").environ["LANTERNWAY_BUGS"] + "/owning")
from owner import *


def main(net, control):
    nodes = net.grow(12)
    net.settle()
    owner, companion, reader = nodes[4:7]
    k, gone = key("file"), key("withdrawn")
    must(owner.put(k, [address(1)]), "the first offer")
    must(owner.put(gone, [address(1)]), "another offer")
    owner.stop()
    owner.backup()
    companion.stop()
    owner.start().ready()
    must(owner.put(k, [address(2)]), "the update")
    must(owner.withdraw(gone), "the withdrawal")
    owner.stop()
    owner.restore()

    heal = net.cut([owner, companion])
    each(lambda n: n.start().ready(), [owner, companion])
    time.sleep(60)
    for code, problem in each(lambda k: owner.put(k, [address(3)], renew=False), [] if control else [k, gone]):
        say("PUT for once:", code, problem.get("detail"), owner.role(), companion.role())
        if code != 503 or problem.get("findable") or problem.get("not_undone"):
            raise Setup("the PUT was to fail plainly")
    heal()
    time.sleep(80)

    got = offered(reader, k, owner), offered(reader, gone, owner)
    if got != ([address(2)], None):
        return "the saved update to %s is now %s, and the withdrawn key is %s" % (address(2), got[0], got[1] or "not found")


run(main, 400)
