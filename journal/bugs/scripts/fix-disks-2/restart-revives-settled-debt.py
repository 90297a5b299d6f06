#!/usr/bin/env python3
"""Nine of 17 members are off while an owner updates 1,500 of its 1,700 keys. Six of the others go off, and the nine return
with their folders as they were. Of the two that stayed, one leaves for good while it gives them the updates, and the other
gives them all the rest. Once every lookup is right again, the nine restart. Saved keys must still be found.
--way=nap pauses them for 40 s in place of the restart. --control has the one leave only after the updates have come.
--liars adds so many members who do as --behave says."""
import random, sys

sys.dont_write_bytecode = True
from common import *

MIRRORS = ["https://mirror%d.invalid/%s" % (i, (key(i) * 3)[:165]) for i in range(4)]


def main(net, control):
    net.flags = ["--upload-cap", "0"]
    members, owner = net.grow(17), net.new()
    net.settle(members)
    net.replies_only([owner])
    net.grow([owner])
    unchanged, updated = [key(-i) for i in range(1, 201)], [key(i) for i in range(1500)]
    stays, leaves, returning, night = members[0], members[11], members[2:11], [members[1]] + members[12:]

    def save(some, addresses):
        owner.batch(some, addresses=addresses)
        wait(lambda: owner.status().get("unsaved") == 0 and owner.saved(some) == len(some), 300, "the keys to be saved", 2)

    news = lambda nodes: each(lambda n: sum(len(r["addresses"]) == 4 for r in n.held()), nodes)
    read = lambda keys: collections.Counter(each(lambda k: random.choice(returning + [stays]).find(k, "online=false")[0], keys))

    save(unchanged + updated, [address(1)])
    wait(lambda: all(n.status()["held"] >= 1700 for n in members), 120, "all to hold them")
    if option("liars", 0):
        Gang(net).mint(option("liars", 0)).play(option("liars", 0), option("behave", "owe"), members)
        time.sleep(20)
    each(Node.stop, returning)
    time.sleep(30)
    save(updated, MIRRORS)
    wait(lambda: min(news([stays, leaves])) == len(updated), 120, "both to hold the updates", 2)
    each(Node.stop, night + [owner])
    for n in stays, leaves:
        must(n.call("PUT", "/v1/upload-cap", {"bytes": 20000}), "the least cap")
    net.grow(returning)
    time.sleep(25)
    say("updates so far:", news(returning))
    control or leaves.stop()
    must(stays.call("PUT", "/v1/upload-cap", {"bytes": 1000000}), "a higher cap")
    wait(lambda: min(news(returning)) == len(updated), 240, "all updates to come", 3)
    time.sleep(45)
    leaves.stop()
    for _ in range(8):
        before = read(random.sample(unchanged, 32))
        say("all ten have everything. Unchanged keys:", dict(before), "keys without records:", dict(read([key(os.urandom(8)) for _ in range(8)])))
        if set(before) == {200}:
            break
        time.sleep(15)
    else:
        return "saved keys gave %s even before the restart" % dict(before)
    if option("way", "restart") == "nap":
        each(Node.pause, returning), time.sleep(40), each(Node.resume, returning)
    else:
        each(Node.stop, returning), net.grow(returning)
    began, late = time.time(), collections.Counter()
    while time.time() - began < option("seconds", 150):
        at, saved = time.time() - began, read(random.sample(unchanged, 32))
        say("%d s: unchanged keys:" % at, dict(saved), "keys without records:", dict(read([key(os.urandom(8)) for _ in range(8)])))
        if at > 60:
            late += saved
        time.sleep(15)
    return set(late) != {200} and "from a minute after the return, saved keys that all ten running members hold gave %s" % dict(late)


run(main, 1500)
