"""Updates from a partition's small side show within a minute, though that side restarts as the partition ends.

The small side cannot save, so this takes every update that it has made findable. --control leaves out the restart.
"""

import time

from harness import Node, address, each, key, need, run, saved, say, wait
from harness.tools import holds


def main(net, control):
    nodes = net.grow(100)
    time.sleep(30)
    # Nine members of which none holds some key. Nine drawn at random are like that about one time in three.
    probe = saved(nodes[0].put(key("probe"), [address(1)], 600))
    time.sleep(15)
    small = [n for n in nodes if probe["signed"] not in [r["signed"] for r in n.held()]][-9:]
    big, owner, keys = [n for n in nodes if n not in small], small[-1], [key(i) for i in range(600)]
    owner.batch(keys, addresses=[address(1)])
    wait(lambda: owner.saved(keys) == len(keys), 120, "the first versions to be saved", 2)

    def findable():
        return [p["key"] for p in owner.progress(keys) if p["saved"] or p.get("findable")]

    mend = net.cut(small)
    time.sleep(20)
    owner.batch(keys, addresses=[address(2)])
    holds(lambda: len(findable()) == len(keys), 200, 2)
    updates, restarting = findable(), [] if control else small
    say(len(updates), "updates are findable on the small side")
    need(len(updates) > 200, "too few updates are findable")
    each(Node.stop, restarting)
    mend()
    each(Node.start, restarting)
    net.settle(small)

    time.sleep(65)
    answers = each(lambda i: big[i % len(big)].find(updates[i]), range(len(updates)), 8)
    stale = sum(code == 200 and body["records"][0]["addresses"] == [address(1)] for code, body in answers)
    return stale and f"65 s after the healing, {stale} of {len(updates)} lookups gave the version before the update"


run(main)
