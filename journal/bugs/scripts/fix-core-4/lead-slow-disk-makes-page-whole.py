#!/usr/bin/env python3
"""44 members and no liars. Twelve holders of a key and two others are cut off, and a second provider is saved among the other 30.
A minute later the twelve look the key up. Their disks take 9.6 s for a write, and meanwhile the partition heals.
No page that lacks the second provider may be called whole. --control leaves the disks alone. It needs disks.py beside it."""
import sys
sys.dont_write_bytecode = True
import threading, time
import disks
disks.with_own_mounts()
import lib
from lib import each, option, say


def main(net, control):
    disks.machines(net)
    nodes = net.grow(44)
    net.settle()
    time.sleep(15)
    key = lib.key("film")
    near = net.closest(key)
    side, first, second = near[:12], near[-1], near[-2]
    lib.wait(lambda: first.put(key, [lib.address(1)])[0] == 200, 60, "the first save")
    heal = net.cut(side + near[30:32])
    time.sleep(5)
    lib.wait(lambda: second.put(key, [lib.address(2)])[0] == 200, 60, "the second save")
    time.sleep(61)
    for n in side:
        n.stall(not control)
    timers = [threading.Timer(option("heal", 1.6), heal), threading.Timer(option("stall", 9.6), lambda: [n.stall(False) for n in side])]
    for t in timers:
        t.start()

    def look(n):
        began = time.time()
        code, page = n.find(key)
        return code, len(page.get("records", [])), bool(page.get("next")), round(time.time() - began, 1)
    seen = each(look, side)
    for t in timers:
        t.join()
    say("status, providers, cursor, seconds:", seen)
    wrong = sum(s[:3] == (200, 1, False) for s in seen)
    if wrong:
        return "%d of 12 pages lacked a provider who had been saved for a minute, and had no cursor" % wrong


lib.run(main, 270)
