#!/usr/bin/env python3
"""Owners with slow and fast clocks have renewed offers of several lifetimes. Midway the first's clock is put right, and the second's is set back."""
import sys; sys.dont_write_bytecode = True
import os, time
sys.path.insert(0, os.environ["LANTERNWAY_BUGS"] + "/holding")
from common import *


def main(net, control):
    members = net.grow(9)
    offsets = [(-480, 0), (0, -480), (-560, -560), (-20, -20), (240, -240)]
    owners = [net.new() for _ in offsets]
    net.settle(members)
    for o, (first, _) in zip(owners, offsets):
        o.start("--clock-offset=%ds" % (0 if control else first))
    offers, wrong, seen = [], collections.Counter(), collections.defaultdict(set)
    for i, o in enumerate(owners):
        lib.wait(lambda: o.role(), 30, "a start", 0.05)
        for ttl in 30, 90, 86400, 172800:
            k = lib.key("%d-%d" % (i, ttl))
            code, answer = o.put(k, [lib.address(1)], ttl)
            if code != 200:
                wrong[i, ttl, "put", code, answer.get("detail")] += 1
            offers.append((i, ttl, k))
    for phase in 0, 1:
        end = time.time() + 90
        while time.time() < end:
            for i, ttl, k in offers:
                code, answer = members[0].find(k, "online=false")
                if code != 200:
                    wrong[phase, i, ttl, code] += 1
                    if wrong[phase, i, ttl, code] == 1: lib.say("first miss", phase, i, ttl, code)
                else:
                    seen[i, ttl].add(answer["records"][0]["expires"])
            time.sleep(1)
        lib.say("phase", phase, dict(wrong), {k: len(v) for k, v in seen.items()})
        lib.say("own lookups", [(i, ttl, c) for i, ttl, k in offers if (c := owners[i].find(k, "online=false")[0]) != 200], [o.status().get("unsaved") for o in owners])
        for i, o in enumerate(owners):
            if phase == 0:
                o.stop()
                o.start("--clock-offset=%ds" % (0 if control else offsets[i][1]))
    lib.say(time.strftime("%T"), {k: max(v)[8:19] for k, v in seen.items()})
    for i, ttl, k in offers:
        if (code := owners[i].withdraw(k)[0]) != 200 or members[1].find(k)[0] != 404:
            wrong[i, ttl, "withdraw", code] += 1
    if wrong:
        return str(dict(wrong))


lib.run(main, 270)
