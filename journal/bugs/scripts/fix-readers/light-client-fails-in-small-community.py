#!/usr/bin/env python3
"""Half of the members of a small community are switched off. A light client with a fresh link from a running member must find a record, as nodes do (L1, L2, B6). --control stops nobody."""
import sys
sys.dont_write_bytecode = True
from common import *


def main(net, control):
    light_address()
    nodes = net.grow(option("members", 12))
    net.settle()
    findable(nodes[0].put(key(0), [lib.address(1)]))
    time.sleep(10)
    each(lib.Node.stop, [] if control else nodes[-option("off", 6):])
    time.sleep(65)
    results = []
    for i in range(3):
        need(nodes[0].find(key(0))[0] == 200, "a node does not find the record")
        link = nodes[0].call("GET", "/v1/invitation")[1]["link"]
        results += each(lambda j: light(net, link, "light%d" % j, "find", key(0)), range(3))
        time.sleep(22)
    say(collections.Counter(r[0] for r in results), results[-1][2])
    if any(r[0] for r in results):
        return "%d of 9 lookups by light clients failed, while a node found the record" % sum(bool(r[0]) for r in results)


lib.run(main)
