#!/usr/bin/env python3
"""Nine of ten members come back together with only their identities. The tenth has all 6,000 saved records, and gives them
at the default cap. Nobody lies, and no datagram is dropped. --control has them keep their disks."""
import random, sys

sys.dont_write_bytecode = True
from common import *

MIRRORS = ["https://mirror%d.invalid/%s" % (i, (key(i) * 3)[:165]) for i in range(4)]


def main(net, control):
    net.flags = ["--upload-cap", "0"]
    members, clients = net.grow(option("n", 10)), [net.new(), net.new()]
    net.settle(members)
    net.replies_only(clients)
    owner, reader = net.grow(clients)
    keys = [key(i) for i in range(option("keys", 6000))]
    owner.batch(keys, addresses=MIRRORS)
    wait(lambda: owner.status().get("unsaved") == 0 and owner.saved(keys) == len(keys), 300, "the keys to be saved", 2)
    wait(lambda: all(n.status()["held"] >= len(keys) for n in members), 120, "all to hold them")
    owner.stop()

    *returning, holder = members
    net.flags = []
    must(holder.call("PUT", "/v1/upload-cap", {"bytes": 100000}), "the default cap")
    for _ in range(option("tries", 4)):
        each(Node.stop, returning)
        if not control:
            each(Node.wipe, returning)
        began = time.time()
        net.grow(returning)
        sleep_until(began + 35)
        seen = {n: n.status() for n in returning}
        say([(s["role"], s["held"]) for s in seen.values()])
        early = [n for n, s in seen.items() if s["role"] == "serving" and s["held"] < len(keys) / 2]
        heal = net.block([(reader, holder)])
        answers = collections.Counter(each(lambda k: reader.find(k, "online=false")[0], random.sample(keys, 8)))
        heal()
        say("a reader that cannot reach the holder gets", dict(answers))
        if early:
            return "%d members serve after 35 s with %s of %d records, while the holder still gives; a reader that cannot reach it gets %s" % (
                len(early), [seen[n]["held"] for n in early], len(keys), dict(answers))


run(main, 900)
