#!/usr/bin/env python3
"""Nine of ten members come back on old disks, and the tenth is paused while it gives them an owner's updates.
--way adds one thing: none, stop, ages, rounds, mender, join, late, restart, nap or kill."""
import random, sys

sys.dont_write_bytecode = True
from common import *

MIRRORS = ["https://mirror%d.invalid/%s" % (i, (key(i) * 3)[:165]) for i in range(4)]


def play(net, control, way):
    net.flags = ["--upload-cap", "0"]
    members, owner = net.grow(option("n", 8 if way == "mender" else 10)), net.new()
    net.settle(members)
    net.replies_only([owner])
    net.grow([owner])
    keys = [key(i) for i in range(2500)]
    *returning, holder = members

    def save(some, addresses):
        owner.batch(some, addresses=addresses)
        wait(lambda: owner.status().get("unsaved") == 0 and owner.saved(some) == len(some), 300, "the keys to be saved", 2)
        has = lambda n: sum(len(r["addresses"]) == 4 if addresses is MIRRORS else r["addresses"] == addresses for r in n.held()) == len(some)
        wait(lambda: all(each(has, members)), 120, "all to hold them", 3)

    def back_up(nodes):
        for n in nodes:
            n.pause(), n.backup(), n.resume()

    save(keys, [address(1)])
    back_up(returning)
    if way in ("ages", "rounds", "mender"):
        save(keys, [address(2)])
        back_up([] if control else returning[-3 if way == "ages" else -1:])
    if way == "rounds":
        keys, net.flags = keys[:1500], []
    save(keys, MIRRORS)
    owner.stop()
    if option("liars", 0):
        Gang(net).mint(option("liars", 0)).play(option("liars", 0), option("behave", "owe"), members)
        time.sleep(20)
    must(holder.call("PUT", "/v1/upload-cap", {"bytes": 20000}), "the least cap")
    each(Node.stop, returning)
    each(Node.wipe if option("empty", 0) else Node.restore, returning)
    late = returning[-option("late", 3):] if way == "late" and not control else []
    if way in ("rounds", "mender"):
        late = returning[-1:]
    net.grow([n for n in returning if n not in late])
    time.sleep(option("after", 25))
    if way == "restart":
        holder.kill()
        holder.start("--upload-cap", "20").ready()
        time.sleep(25)
    holder.stop() if way == "stop" else holder.pause()
    say("new versions:", each(lambda n: sum(len(r["addresses"]) == 4 for r in n.held()), returning))

    def read(k):
        code, answer = random.choice([n for n in returning if n.process]).find(k, "online=false")
        shown = addresses((code, answer))
        return "old " + shown[0][5:7] if len(shown) == 1 else code

    wrong = collections.Counter()
    for turn in range(option("turns", 6)):
        began = time.time()
        if turn == 2:
            net.grow(late)
            if way == "join":
                net.grow(4)
            if way == "nap":
                each(Node.pause, returning), time.sleep(40), each(Node.resume, returning)
            if way == "kill":
                each(Node.kill, returning), net.grow(returning)
        answers = collections.Counter(each(read, random.sample(keys, 32)))
        say("turn", turn, dict(answers), dict(collections.Counter(n.role() for n in net.up() if n is not holder)))
        wrong += collections.Counter({kind: answers[kind] for kind in ("old v1", "old v2", 404)})
        sleep_until(began + 20)
    return wrong and "saved updates gave %s" % dict(wrong)


if __name__ == "__main__":
    run(lambda net, control: play(net, control, option("way", "none")), 900)
