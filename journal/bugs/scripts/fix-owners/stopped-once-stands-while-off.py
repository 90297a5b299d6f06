#!/usr/bin/env python3
"""In a healthy network, a node is stopped with SIGTERM while a PUT for once waits for its receipts, and stays off. If the PUT gets a 503
without not_undone, readers must get the saved offer before it. With --control the node is started again."""
import sys
sys.dont_write_bytecode = True
sys.path.append(__import__("os").environ["LANTERNWAY_BUGS"] + "/owning")
from owner import *


def main(net, control):
    nodes = net.grow(12)
    net.settle()
    owner, reader, k = nodes[5], nodes[6], key("file")
    net.delay(0.15, "ip saddr " + owner.ip, "ip daddr " + owner.ip)
    time.sleep(10)
    must(owner.put(k, [address(1)]), "the renewed offer")

    call = meanwhile(lambda: owner.put(k, [address(2)], renew=False))
    time.sleep(0.2)
    owner.stop()
    code, problem = call()
    say("PUT for once:", code, problem)
    if code != 503:
        raise Setup("the PUT was to fail")
    if problem.get("findable") or problem.get("not_undone"):
        return None
    if control:
        owner.start().ready()
    time.sleep(70)

    got = offered(reader, k, owner)
    if got != [address(1)]:
        return "70 s after a PUT for once got a plain 503, readers get %s in place of the saved offer" % (got or "nothing")


run(main, 300)
