"""A few newcomers do not let the smaller side of a partition save, beside liars who answer on both sides.

16 members are split 7 to 9 beside 4 liars, and three more join the seven. With --control they join just before.
"""

import time
from collections import Counter

from harness import address, key, run, say, wait
from harness.answers import community, lie
from harness.clubs import word
from harness.net import ips


def main(net, control):
    members, gang = community(net, 16, 4)
    lie(gang, members, "withhold")
    time.sleep(45)
    small, large, newcomers = members[:7], members[7:], [net.new() for _ in range(3)]
    if control:
        net.grow(newcomers)
        net.settle(share=1)
        time.sleep(20)
    ours, theirs = ips(small + newcomers), ips(large)
    net.drop(f"ip saddr {ours} ip daddr {theirs}", f"ip saddr {theirs} ip daddr {ours}")
    if not control:
        net.grow(newcomers)
        wait(lambda: all(n.role() == "serving" for n in newcomers), 200, "the newcomers to serve")
    time.sleep(20)
    saved = [[k for k in (key((n.i, i)) for i in range(3)) if n.put(k, [address(1)])[0] == 200] for n in members[6:8]]
    time.sleep(61)
    answers = Counter(word(n.find(k)) for keys, side in zip(saved, (large, small)) for k in keys for n in side[:5])
    say("the sides have saved", *map(len, saved), "keys, and get of each other's:", dict(answers))
    return answers[404] and f"{answers[404]} of {answers.total()} lookups did not find a saved key"


run(main, 600)
