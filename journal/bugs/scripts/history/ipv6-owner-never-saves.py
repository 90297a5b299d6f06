#!/usr/bin/env python3
"""10 of 90 members have both IP versions, and the rest IPv4. An owner with only IPv6 reaches all 10, so its records must get saved. Takes 4 minutes.

--control leaves out the members that have only IPv4, whom the owner cannot reach anyway.
"""
import collections, time
import world, lib


def main(net, control):
    size = 10 if control else 90
    world.homes(net, lambda i: "46" if i < 10 else "4" if i < size else "6")
    members = net.grow(size)
    net.settle()
    owner = net.new()
    net.replies_only([owner])
    net.grow([owner])
    lib.wait(lambda: owner.status().get("contacts") == 10, 120, "the owner to list 10 members")
    time.sleep(40)
    eighth = lambda k: sorted(net.closest(k, members).index(n) + 1 for n in members[:10])[7]
    keys = sorted((lib.key(i) for i in range(240)), key=eighth)[9::10]
    answers = lib.each(lambda k: owner.put(k, [lib.address(1)]), keys, 12)
    lib.say(collections.Counter((code, a.get("detail")) for code, a in answers))
    lib.say("by the place of the eighth reachable member:", [(eighth(k), a[0]) for k, a in zip(keys, answers)])
    time.sleep(100)
    world.need(owner.status()["contacts"] == 10, "a member has fallen silent")
    unsaved = len(keys) - owner.saved(keys)
    return unsaved and "%d of %d offers are still unsaved after 100 s of retries, though 10 members answer the owner" % (unsaved, len(keys))


lib.run(main)
