"""A walk through cached pages skips no owner.

160 honest members and 40 that replay (20%), and no faults. Five owners provide a key, and four have withdrawn.
Takes 3 minutes.

The key is read 75 times a second, so caches serve it. Walks with limit=1 must reach all five owners before they end.
The crowd asks with explain=true, which leaves out spot checks, so that 160 nodes can stand for many readers who each
ask once. --control has the liars withhold, and show no records. --hot=0 leaves out the crowd.
"""

import collections
import random
import threading
import time

import harness
from harness import Gang, need, often, option, run, saved, say, sleep_until, wait


def main(net, control):
    gang = Gang(net).mint(40)
    nodes = net.grow(160)
    gang.play(40, "", nodes)
    wait(lambda: min(n.status().get("contacts", 0) for n in nodes[::8]) >= 195, 200, "the liars to be listed", 2)
    net.settle()
    key, owners, limit = harness.key("hot"), nodes[10:19], option("limit", 1)
    [saved(o.put(key, [harness.address(1)])) for o in owners]
    [saved(o.withdraw(key)) for o in owners[5:]]
    live, began = {o.peer for o in owners[:5]}, time.time()
    gang.play(40, "withhold" if control else "replay", nodes)

    def walk():
        node, got, cursor = random.choice(nodes), [], ""
        for _ in range(30):
            code, page = node.find(key, "limit=%d&cursor=%s" % (limit, cursor))
            if code not in (200, 404):
                return "error"
            got, cursor = got + [r["owner"] for r in page.get("records") or []], page.get("next")
            if not cursor:
                return "whole" if live <= set(got) else "ended with %d of 5" % len(live & set(got))
        return "error"

    sleep_until(began + 35)
    crowd = lambda: random.choice(nodes).raw("GET", "/v1/providers/%s?explain=true" % key)[0]
    threading.Thread(target=often, args=(option("hot", 75), 57, crowd), daemon=True).start()
    say("while the records are under a minute old:", dict(collections.Counter(often(6, 27, walk))))
    got = collections.Counter(often(6, 30, walk))
    say("after that:", dict(got))
    short = sum(n for outcome, n in got.items() if outcome.startswith("ended"))
    need(short or got["whole"] > 100, "too few walks came to an end")
    return short and "%d of %d walks came to their end without an owner who had been saved for over a minute" % (
        short,
        sum(got.values()),
    )


run(main, 500)
