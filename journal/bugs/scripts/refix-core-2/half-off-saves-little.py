#!/usr/bin/env python3
"""Of --members honest members, --off are switched off. A minute later the others publish new keys. --control leaves all on."""
import collections, os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.environ["LANTERNWAY_BUGS"] + "/checked")
import common
from lib import *


def main(net, control):
    nodes = net.grow(option("members", 80))
    net.settle()
    time.sleep(65)
    left = nodes if control else nodes[:-option("off", 40)]
    each(Node.kill, nodes[len(left):])
    time.sleep(60)

    def put(i):
        began = time.time()
        code, answer = left[i % len(left)].put(key(i), [address(i)])
        return code, time.time() - began, answer.get("detail", "")

    results = each(put, range(96), 48)
    say(collections.Counter((code, detail[-110:]) for code, _, detail in results), "median %.1f s" % sorted(r[1] for r in results)[48])
    refused = sum("fakes" in r[2] for r in results)
    if refused:
        time.sleep(45)
        say("45 s later", sum(1 - left[i % len(left)].saved([key(i)]) for i in range(96)), "are unsaved")
        return "%d of 96 publishes were not saved with %d of %d members on" % (refused, len(left), len(nodes))


run(main)
