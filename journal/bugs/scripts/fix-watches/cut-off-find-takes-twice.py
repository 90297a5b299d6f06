#!/usr/bin/env python3
"""A node is cut off, and 'find' is given a SHA-256 in hex. The control gives the same key as a file."""
import sys
sys.dont_write_bytecode = True
sys.path.insert(0, __import__("os").environ["LANTERNWAY_BUGS"] + "/calling")
from common import *


def main(net, control):
    nodes = net.grow(10)
    net.settle()
    path = os.path.join(net.folder, "film")
    with open(path, "w") as f:
        f.write("film")
    net.cut([nodes[5]])
    times = []
    for _ in range(3):
        began = time.time()
        code, out, err = command(nodes[5], "find", path if control else key("film"), "--no-check")
        times.append(time.time() - began)
        say("exit code", code, "after %.1f s:" % times[-1], err.strip()[:100])
    if min(times) > 13:
        return "find gives up only after %.0f s" % min(times)


run(main, 300)
