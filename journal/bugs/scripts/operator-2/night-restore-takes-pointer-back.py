#!/usr/bin/env python3
"""A member of a small community backs up, changes a pointer and its library's address a day later, and renews them for 20 days.
Then its disk fails. It restores the backup an hour later, while the other reachable members are off and a reader behind a router is on.
The others come back 40 s later. --control has them on before the restore. --members is how many can be reached."""
import sys
sys.dont_write_bytecode = True
from common import *


def main(net, control):
    def publish(v):
        wait(lambda: taken(owner.set("site", "v%d" % v)) and taken(owner.put(key(1), [address(v)], 86400)), 60, "the publish")
        owner.batch(library, addresses=[address(v)])
        wait(lambda: census(founder) == {address(v): len(library)}, 200, "the library", 5)

    def census(n):
        return collections.Counter(" ".join(a) for a in each(lambda k: addresses(n.find(k)), library, 4))

    def view(n):
        p = n.get(owner, "site")[1]
        return p.get("value"), addresses(n.find(key(1))), p.get("seq")

    founder, library = found(net), [key(("file", i)) for i in range(option("keys", 10))]
    link = founder.invite()
    others = [founder] + [join(net, link) for _ in range(option("members", 4) - 2)]
    owner = join(net, link)
    net.settle()
    reader = join(net, owner.invite(), True)
    publish(1)
    owner.stop()
    owner.backup()
    for days in 1, 20:
        later(net, days * 1440)
        switch_on(net.nodes)
        net.settle(others + [owner])
        if days == 1:
            publish(2)
        wait(lambda: view(reader)[:2] == ("v2", [address(2)]), 90, "the second version")
        wait(lambda: census(founder) == {address(2): len(library)}, 200, "the library's second version", 5)
    say("before the restore the reader has", view(reader))
    later(net, option("minutes", 60))
    owner.restore()
    if control:
        switch_on(others)
    switch_on([owner, reader])
    time.sleep(option("alone", 40))
    at_night = view(reader)
    say("after the restore the reader has", at_night, codes(owner))
    switch_on([n for n in others if not n.process])
    net.settle(others + [owner])
    for seconds in 70, option("more", 60):
        time.sleep(seconds)
        counts = census(founder)
        say("all are back:", view(reader), dict(counts), codes(owner), "queued", owner.status()["queued"], "saved", owner.saved(library))
    if at_night[0] == "v1" or counts[address(1)]:
        return "the reader's pointer was %s after the restore, and over 2 minutes after all were back %d of %d keys have the backup's address" % (
            at_night[0], counts[address(1)], len(library))


run(main)
