#!/usr/bin/env python3
"""80 members have IPv4, and the 3 founders have both versions. With no fault, a reader that has only IPv6 must find every saved record. Takes 4 minutes.

--control gives that reader IPv4 instead.
"""
import collections, time
import world, lib


def main(net, control):
    world.homes(net, lambda i: "46" if i < 3 else "4" if i < 83 or control else "6")
    members = net.grow(world.in_one_half(net, 3)) + net.grow(80)
    net.settle()
    reader = net.new()
    net.replies_only([reader])
    net.grow([reader])
    rank = lambda k: min(net.closest(k, members).index(n) for n in members[:3])
    keys = sorted((lib.key(i) for i in range(100)), key=rank)
    near, far = keys[:2], keys[-6:]
    for k in near + far:
        world.saved(members[10].put(k, [lib.address(1)]))
    time.sleep(60)
    world.need(all(reader.find(k)[0] == 200 for k in near), "the reader does not find keys that a founder holds")
    answers, end = collections.defaultdict(list), time.time() + 70
    while time.time() < end:
        lib.each(lambda k: answers[k].append(reader.find(k)[0]), far)
        time.sleep(2)
    for k in far:
        lib.say("the closest founder is number", rank(k) + 1, "answers:", answers[k])
    world.need(all(members[20].find(k)[0] == 200 for k in far), "members do not find the keys")
    lost = [k for k in far if 200 not in answers[k]]
    return lost and "%d of %d saved records were never found in 70 s of trying, with all their signers up" % (len(lost), len(far))


lib.run(main)
