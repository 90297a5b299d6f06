#!/usr/bin/env python3
"""A record is saved while 11 of 20 members are off. Its 9 holders sleep, and the 11 come back and rightly time out.
Then two of the holders come back with empty disks. (--then=pause, restart, newcomer or wipe does something else.) --control leaves that out."""
import sys
sys.dont_write_bytecode = True
sys.path.insert(0, __import__("os").environ["LANTERNWAY_BUGS"] + "/calling")
from common import *


def main(net, control):
    nodes = net.grow(20)
    net.settle()
    time.sleep(15)
    day, night = nodes[:11], nodes[11:]
    each(Node.stop, day)
    time.sleep(20)
    wait(lambda: night[0].put(key(0), [address(1)])[0] == 200, 120, "the record to be saved")
    time.sleep(3)
    each(Node.pause, night)
    each(lambda n: n.start().ready(), day)
    wait(lambda: all(n.role() == "serving" for n in day), 120, "the eleven to serve")
    time.sleep(25)
    look = lambda: each(lambda n: n.find(key(0))[0], day)
    say("before:", before := look())
    if 404 in before:
        return "not found even before the trigger: %s" % before
    if 200 in before:
        raise Setup("the holders were not asleep")
    then, one = "nothing" if control else option("then", "holders"), day[-1]
    if then == "pause":
        one.pause()
        time.sleep(40)
        one.resume()
    elif then == "newcomer":
        day += net.grow(1)
    elif then == "holders":
        for n in night[-2:]:
            n.kill()
            n.wipe()
            n.start().ready()
    elif then != "nothing":
        one.stop()
        if then == "wipe":
            one.wipe()
        one.start().ready()
    end, denied = time.time() + option("seconds", 60), 0
    while time.time() < end:
        time.sleep(8)
        say("after", then, got := look(), "contacts", {n.status().get("contacts") for n in day})
        denied = max(denied, got.count(404))
    each(Node.resume, night)
    wait(lambda: day[0].find(key(0))[0] == 200, 120, "the record to be found once its holders are awake")
    if denied:
        return "%d of %d members said 'not found' while holders of the record were asleep and listed" % (denied, len(day))


run(main, 600)
