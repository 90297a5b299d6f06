"""A doubt about missing members ends with the hand-over.

20 of 32 members go off, and the other 12 publish updates and new keys. They are too few to save those, so findable is
enough. Then 11 of the 12 go off, and the 20 return. Nobody lies. The 20 join through the one holder alone, and so take
its word for the 11. Any other single member could be a liar.

No such key may be denied. The doubt must end with the hand-over: 10 s after three of the 20 hold every version, a
key without records may time out only as network_split, since 11 of 32 look like the other side of a partition. Then
the 11 come back, and from a minute later such lookups must end with "not found". The hand-over must end within a
minute. That is checked last, since it is an open bug.

--control keeps all 12 on. --rate is the whole community's lookups a second, of which a fifth are for absent keys.
"""

import collections
import random
import time

import harness
from harness import Node, each, often, option, run, say, sleep_until, wait


def main(net, control):
    net.flags, count = ["--upload-cap", "0"], option("keys", 3000)  # Saving under the cap would only take longer.
    nodes, keys = net.grow(32), [harness.key(i) for i in range(count * 4 // 3)]
    few, later = nodes[:12], nodes[12:]
    net.settle()

    def save(some, version):
        for i, owner in enumerate(few):
            owner.batch(some[i::12], addresses=[harness.address(version)], ttl_seconds=86400)

        def published():
            states = [p for i, owner in enumerate(few) for p in owner.progress(some[i::12])]
            return sum(bool(p["saved"] or (version == 2 and p.get("findable"))) for p in states)

        wait(lambda: published() == len(some), 400, "the library to be published", 2)
        say(len(some), "keys are published")

    save(keys[:count], 1)
    each(Node.stop, later)
    time.sleep(30)
    save(keys[count // 2 // 12 * 12 :], 2)
    net.flags, holders = [], few if control else few[:1]
    for node in holders:
        node.stop(), node.start(through=few).ready()
    net.settle(few, share=0.5)
    each(Node.stop, few[len(holders) :])
    net.bootstrap = few[:1]
    for node in later:
        node.start(), time.sleep(0.1)
    each(Node.ready, later)
    began, readers, seconds, handed = time.time(), net.up(), option("seconds", 150), []

    def read():
        live, at = random.random() < 0.8, time.time() - began
        code, answer = random.choice(readers).find(random.choice(keys) if live else harness.key(random.random()))
        return at, live, answer.get("reason", code) if code == 504 else code

    def watch():
        updated = len(keys) - count // 2 // 12 * 12
        has_all = lambda n: sum(r["addresses"] == [harness.address(2)] for r in n.held()) >= updated * 0.99
        while not handed and time.time() < began + seconds - 30:
            time.sleep(5)
            handed.extend([time.time() - began] * all(map(has_all, later[:3])))
        say("the hand-over took", handed)
        sleep_until(began + seconds)
        each(lambda n: n.start().ready(), few[len(holders) :])

    reads = each(lambda f: f(), [lambda: often(option("rate", 50), seconds + 90, read), watch])[0]
    for t in range(0, seconds + 90, 30):
        print(
            "%3d s" % t,
            *(
                "%s %s" % (name, dict(collections.Counter(r[2] for r in reads if t <= r[0] < t + 30 and r[1] == live)))
                for name, live in (("saved", True), ("absent", False))
            ),
        )
    if denied := sum(r[1] and r[2] == 404 for r in reads):
        return "%d lookups denied a saved key" % denied
    if not handed:
        return "the hand-over did not end"
    for when, first, last, right in ("the hand-over", handed[0] + 10, seconds - 10, (404, "network_split")), (
        "all were back",
        seconds + 60,
        seconds + 90,
        (404,),
    ):
        absent = [r[2] not in right for r in reads if first <= r[0] < last and not r[1]]
        if sum(absent) > len(absent) / 100:
            return "after %s, %d of %d lookups of keys without records failed" % (when, sum(absent), len(absent))
    if handed[0] > 60:
        return "only the hand-over was late: it took %.0f s" % handed[0]


run(main)
