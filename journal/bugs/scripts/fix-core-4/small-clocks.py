#!/usr/bin/env python3
"""A survey. Of --n members, --wrong restart with a clock that is --by minutes off, and are then put right."""
from common import *
def main(net, control):
    f = found(net); link = f.invite()
    ns = [f] + [join(net, link) for _ in range(option("n", 2) - 1)]
    net.settle(); time.sleep(7); f.put(key(1), [address(1)], 86400)
    wrong = ns[-option("wrong", 1):]
    def look():
        say(each(lambda n: (n.find(key(1))[0], n.find(key(9))[0]), ns), codes(f), codes(ns[-1]))
    for n in wrong: n.stop(); n.start("--clock-offset=%dm" % option("by", 120)).ready()
    for _ in range(6): time.sleep(6); look()
    say("put right" if option("fix", 1) else "off")
    for n in wrong:
        n.stop()
        if option("fix", 1): n.start().ready()
    for _ in range(6): time.sleep(6); look()
run(main)
