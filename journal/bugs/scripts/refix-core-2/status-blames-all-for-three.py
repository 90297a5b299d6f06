#!/usr/bin/env python3
"""The status of every node is read twice a second, and 9 of 20 members stop. --control leaves them on."""
import json, os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.environ["LANTERNWAY_BUGS"] + "/faults")
from lib import *


def main(net, control):
    nodes, alarmed = net.grow(20), {}
    for _ in range(4):
        net.settle()
        time.sleep(8)
        control or each(Node.kill, nodes[11:])
        for _ in range(36):
            for n in nodes[:11]:
                if "None has answered" in json.dumps(n.status()):
                    alarmed[n.i] = alarmed.get(n.i, 0) + 1
            time.sleep(0.5)
        say(alarmed)
        control or net.grow(nodes[11:])
    if alarmed:
        return "%d nodes said that no member answers, while 11 of 20 were on" % len(alarmed)


run(main)
