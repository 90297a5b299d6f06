"""A shared lookup gives no caller a page from before its call.

Callers crowd one key at one node. Each that begins after a publish has ended must see it.
"""

import collections
import threading
import time

import harness
from harness import option, run, say
from harness.answers import community, dice, judge, offer, verdict


def main(net, control):
    nodes, _ = community(net, 14)
    net.delay(0.04)
    reader, tally = nodes[-1], collections.Counter()
    reader.call("PUT", "/v1/upload-cap", {"bytes": option("reader-cap", 100) * 1000})
    for i in range(60):
        key, owed, over = harness.key(i), {}, False

        def crowd():
            while not over:
                judge("sharing", reader, key, dict(owed), tally, fresh=False)

        threads = [threading.Thread(target=crowd) for _ in range(12)]
        [t.start() for t in threads]
        for owner in dice.sample(nodes[:-1], 1) + [reader]:
            time.sleep(dice.random() * 0.2)
            owed.update(offer(owner, key, 1) or {})
            judge("just after", reader, key, dict(owed), tally)
            owed.update(offer(owner, key, 2) or {})
            judge("just after", reader, key, dict(owed), tally)
        over = True
        [t.join() for t in threads]
    say(dict(tally))
    return verdict()


run(main)
