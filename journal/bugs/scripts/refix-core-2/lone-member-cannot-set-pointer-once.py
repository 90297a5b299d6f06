#!/usr/bin/env python3
"""A founder is the only reachable member, since the second left a day ago. It sets a pointer for once three times, and a member behind a router reads it.
With --control there never was a second reachable member. It needs members.py beside it."""
import sys
sys.dont_write_bytecode = True
from members import *


def main(net, control):
    founder = found(net)
    if not control:
        join(net, founder.invite())
        net.settle()
    reader = join(net, founder.invite(), True)
    wait(lambda: taken(founder.put(key(0), [address(0)])), 60, "a first publish")
    later(net, 1440)
    switch_on([founder, reader])
    wait(lambda: taken(founder.put(key(1), [address(1)])) and reader.find(key(1))[0] == 200, 90, "a publish on the next day")
    for value in "v1", "v2", "v3":
        answer = founder.set("site", value, renew=False)
        read = reader.get(founder, "site")[1].get("value")
        say(value, answer[0], "findable:", answer[1].get("findable"), answer[1].get("detail"), "| the reader has", read)
        if read != value:
            return "setting %s for once failed, and the reader has %s" % (value, read)


run(main)
