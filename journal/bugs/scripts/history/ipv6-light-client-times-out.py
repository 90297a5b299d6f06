#!/usr/bin/env python3
"""20 of 70 members have both IP versions, and the rest IPv4. A light client with only IPv6 and a fresh link must find what a node beside it finds. Takes 3 minutes.

--control gives all members both versions. --maker-off stops the link's maker first.
"""
import collections, subprocess, time
import world, lib


def main(net, control):
    world.homes(net, lambda i: "6" if i >= 70 else "46" if i < 20 or control else "4")
    members = net.grow(70)
    net.settle()
    node, laptop, newcomer = net.new(), net.new(), net.new()
    net.replies_only([node, laptop, newcomer])
    net.grow([node])
    keys = [lib.key(i) for i in range(16)]
    lib.each(lambda k: world.saved(members[30].put(k, [lib.address(1)])), keys, 4)
    time.sleep(60)
    link = members[5].call("GET", "/v1/invitation")[1]["link"]
    "--maker-off" in world.sys.argv and members[5].stop()
    world.need(all(node.find(k)[0] == 200 for k in keys), "a node with only IPv6 does not find the keys")
    newcomer.start("--network", link, through=[]).ready()

    def light(k):
        done = subprocess.run(["nsenter", "-t", str(laptop.space.pid), "-n", lib.PROGRAM, "find", k, "--network", link, "--data", net.folder + "/light" + k[:8]],
                              text=True, capture_output=True)
        return done.returncode, done.stderr[:200].replace(k, "KEY") * bool(done.returncode)
    answers = lib.each(light, keys, 3)
    lib.say("light client:", collections.Counter(answers))
    lib.say("a new node with that link:", collections.Counter(lib.each(lambda k: newcomer.find(k)[0], keys, 4)))
    failed = sum(code != 0 for code, _ in answers)
    return failed > 1 and "%d of %d lookups of saved keys failed" % (failed, len(keys))


lib.run(main)
