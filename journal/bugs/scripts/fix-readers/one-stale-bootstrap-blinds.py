#!/usr/bin/env python3
"""Five honest bootstrap peers answer, a sixth left long ago, and the newcomer never works (B23, B34). --control leaves the sixth out."""
import sys
sys.dont_write_bytecode = True
from common import *


def main(net, control):
    nodes = net.grow(12)
    net.settle()
    gone = net.mint(1)  # Like one that left so long ago that nobody lists it.
    findable(nodes[0].put(key(0), [lib.address(1)]))
    new = net.new().start(through=nodes[:5] + ([] if control else gone)).ready()
    end = time.time() + option("seconds", 120)
    while time.time() < end:
        code = new.find(key(0))[0]
        say(code, new.role(), "healthz", new.raw("GET", "/healthz")[0])
        if code == 200:
            return
        time.sleep(15)
    return "the newcomer's lookups still give %d, a PUT gives %d and status --check %d" % (code, new.put(key(1), [lib.address(1)])[0], new.command("status", "--check")[0])


lib.run(main)
