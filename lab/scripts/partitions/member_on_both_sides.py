"""A saved record is not denied when a member is on both sides of a partition, or changes sides.

80 members and 20 liars, who answer on both sides. 39 members are cut off, and the other 41 save some keys. Then one of
those changes sides. With --story=bridge it reaches both sides all along. With --control it stays where it is.
"""

import time
from collections import Counter

from harness import address, each, key, need, option, run, say
from harness.answers import community, dice, judge, lie, offer, verdict
from harness.net import ips


def main(net, control):
    nodes, gang = community(net, option("nodes", 80), option("liars", 20))
    lie(gang, nodes, "withhold")
    time.sleep(20)
    dice.shuffle(nodes)
    small, few = option("small", 39), 0 if control else option("few", 1)
    near, both, far = nodes[:small], nodes[small : small + few], nodes[small + few :]

    def cut(a, b):
        return net.drop(f"ip saddr {ips(a)} ip daddr {ips(b)}", f"ip saddr {ips(b)} ip daddr {ips(a)}")

    cut(near, far)
    moves = option("story", "move") == "move" and both
    mend = cut(near, both) if moves else None
    time.sleep(5)
    keys = [key(i) for i in range(option("keys", 80))]
    owed = {k: o for k, o in zip(keys, each(lambda k: offer(dice.choice(far), k, 1), keys, 4)) if o}
    say(len(owed), "of", len(keys), "keys are saved")
    need(len(owed) > len(keys) / 2, "too few keys were saved")
    say("those few hold", [sum(r["addresses"] == [address(1)] for r in n.held()) for n in both])
    if moves:
        cut(both, far)
        mend()
    for pause in 65, 60:
        time.sleep(pause)
        tally = Counter()
        each(lambda k: judge("the small side", dice.choice(near), k, owed[k], tally), owed, 8)
        say(dict(tally))
    return verdict()


run(main, 600)
