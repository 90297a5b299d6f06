"""A renewal that only the small side of a partition has is not called saved, and the other side does not deny it.

20 members and 5 liars, who answer on both sides. An owner has saved a record that lives 90 s, and is then cut off with
five others. With --control the owner is on the large side.
"""

import time
from collections import Counter

from harness import address, key, option, run, saved, say
from harness.answers import community, lie
from harness.clubs import word
from harness.net import ips


def main(net, control):
    nodes, gang = community(net, option("nodes", 20), option("liars", 5))
    lie(gang, nodes, "withhold")
    small, large = nodes[-option("small", 6) :], nodes[: -option("small", 6)]
    owner, k, wrong = large[5] if control else small[0], key("k"), Counter()
    time.sleep(10)
    saved(owner.put(k, [address(1)], 90))
    net.drop(f"ip saddr {ips(small)} ip daddr {ips(large)}", f"ip saddr {ips(large)} ip daddr {ips(small)}")
    for turn in range(16):
        time.sleep(20)
        got, state = word(large[turn % 5].find(k)), owner.progress([k])[0]
        say("the large side gets", got, "and the owner says saved:", state["saved"])
        wrong[got] += state["saved"]
    return wrong[404] and f"{wrong[404]} of 16 lookups denied a record that its owner called saved"


run(main, 500)
