"""The one slow survivor of a home is heard.

All holders of a key but one die, and that one is slow. It has one owner or many, and liars have older versions.
"""

import time

import harness
from harness import Node, each, need, option, run
from harness.answers import community, lie, offer, survey, verdict
from harness.records import parse, stored


def main(net, control):
    nodes, gang = community(net, 64, 16)
    lie(gang, nodes, "replay,withhold,freeze")
    key, owed = harness.key("slow"), {}
    for version in 1, 2:
        each(lambda o: owed.update(offer(o, key, version) or {}), net.closest(key)[3 : 3 + option("owners", 14)], 4)
    need(len(owed) == option("owners", 14), "saves")
    time.sleep(62)
    holders = net.closest(key, [n for n in nodes if any(parse(r["signed"]).key == stored(key) for r in n.held())])
    survivor = holders.pop(2)
    net.slow([survivor], option("delay", 0.45))
    each(Node.kill, holders)
    for _ in range(3):
        survey("%d holders are dead" % len(holders), [n for n in net.up() if n is not survivor], {key: owed}, 10, 4)
    return verdict()


run(main)
