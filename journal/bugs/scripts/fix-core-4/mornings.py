#!/usr/bin/env python3
"""A survey of first lookups after a night: of a light client, of members that restart, and of ones that wake."""
from common import *
def main(net, control):
    f = found(net); link = f.invite()
    ns = [f] + [join(net, link) for _ in range(11)]; net.settle(); time.sleep(7)
    home = join(net, link, True); must(f.put(key(1), [address(1)], 86400), "save"); time.sleep(5)
    def t(x):
        t0 = time.time(); r = x(); return r, round(time.time() - t0, 1)
    def look(what, who):
        say(what, each(lambda n: each(t, [lambda: n.find(key(9))[0], lambda: (lambda a: (a[0], bool(a[1].get("next"))))(n.find(key(1)))]), who))
    later(net, 600); switch_on(ns[:9]); time.sleep(25); look("nine are up", ns[:2])
    switch_on(ns[9:] + [home]); look("just started", ns[9:] + [home]); time.sleep(15)
    sleepers = ns[10:] + [home]; each(Node.pause, sleepers)
    each(Node.stop, ns[:10]); net.minutes += 300; switch_on(ns[:10]); time.sleep(25)
    each(lambda n: step(n, 300 * 60), sleepers); look("just woken", sleepers); time.sleep(5); look("later", sleepers)
    later(net, 600); switch_on([f, home]); time.sleep(40); look("founder and a home", [f, home])
    switch_on([ns[1]]); time.sleep(30); look("and a member", [f, home, ns[1]])
run(main)
