"""No side of a partition denies what the other has saved.

Partitions of several shares, with liars on both sides. Each side saves new keys, which the other must not deny.
"""

import collections
import threading
import time

import harness
from harness import each, need, often, option, run, say
from harness.answers import community, dice, judge, lie, offer, verdict


def main(net, control):
    nodes, gang = community(net, option("nodes", 40), option("liars", 10))
    lie(gang, nodes)
    time.sleep(option("age", 60))
    for share in map(int, option("shares", "45,33,25,40").split(",")):
        earlier = [harness.key(dice.random()) for _ in range(30)]  # These have another owner from before.
        need(all(each(lambda k: offer(nodes[0], k, 1), earlier, 4)), "saves")
        side = dice.sample(nodes, round(len(nodes) * share / 100))
        sides, ips = [side, [n for n in nodes if n not in side]], lambda ns: "{%s}" % ",".join(n.ip for n in ns)
        mend = net.drop(*["ip saddr %s ip daddr %s" % (ips(sides[i]), ips(sides[1 - i])) for i in (0, 1)])
        tallies = [collections.Counter(), collections.Counter()]

        def one():
            i, key = dice.randrange(2), harness.key(dice.random())
            key = earlier.pop() if dice.random() < 0.5 and earlier else key
            owed = offer(dice.choice([n for n in sides[i] if n is not nodes[0]]), key, 1)
            if owed and cut:
                [
                    judge(
                        "%d%% cut, %d s in," % (share, (time.time() - began) // 15 * 15),
                        dice.choice(sides[1 - i]),
                        key,
                        owed,
                        tallies[i],
                    )
                    for _ in range(2)
                ]
            tallies[i]["saved" if owed and cut else "not saved in the cut"] += 1

        cut, began = True, time.time()
        calls = threading.Thread(target=often, args=(1.5, 40, one))
        calls.start()
        time.sleep(55)
        cut = False
        mend()
        calls.join()
        say("%d%%: written on the small side" % share, dict(tallies[0]), "on the large", dict(tallies[1]))
        time.sleep(45)
    return verdict()


run(main)
