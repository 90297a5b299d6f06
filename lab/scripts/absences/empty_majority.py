"""Members on empty disks deny nothing while the holders are off.

Most members come back on empty disks, while the few with the records are off.
"""

import collections
import time

import harness
from harness import MIX, Node, each, need, option, run, say
from harness.answers import community, dice, lie, offer, survey, verdict


def main(net, control):
    nodes, gang = community(net, option("nodes", 23), option("liars", 6))
    lie(gang, nodes)
    holders = nodes[-option("holders", 5) :]
    rest, keys = nodes[: -len(holders)], {k: offer(holders[0], k, 1) for k in map(harness.key, range(20))}
    need(all(keys.values()), "saves")
    time.sleep(10)
    each(Node.kill, nodes)
    time.sleep(option("off", 20))
    each(
        lambda n: (n.disk.wipe(), n.start(through=dice.sample(rest, 3) + [holders[1]] * option("silent", 0)).ready()),
        rest,
    )
    gang and gang.play(len(gang.liars), option("behave", MIX), rest)
    for _ in range(option("rounds", 3)):
        survey("holders off", rest, keys, 30, 3)
        say(collections.Counter((s.get("role"), s.get("contacts")) for s in each(Node.status, rest)))
    each(lambda n: n.start().ready(), holders)
    for _ in range(1):
        survey("holders back", rest, keys, 30, 3)
    return verdict()


run(main)
