#!/usr/bin/env python3
"""Of 12 members, one backs up, and three go off. It then saves an update and a withdrawal with the other eight. Those go off, the three
come back, and the owner is restored. A PUT for once under each key fails plainly. When all are back, the saved words must stand.
--control leaves out those PUTs."""
import sys
sys.dont_write_bytecode = True
from common import *


def main(net, control):
    link = found(net).invite()
    for _ in range(11):
        join(net, link)
    net.settle()
    signers, sleepers, owner, keys = net.nodes[:8], net.nodes[8:11], net.nodes[11], [key(1), key(2)]
    for k in keys:
        wait(lambda: owner.put(k, [address(1)])[0] == 200, 60, "an offer")
    time.sleep(10)
    each(Node.stop, sleepers + [owner])
    owner.backup()
    owner.start().ready()
    wait(lambda: owner.put(keys[0], [address(2)])[0] == owner.withdraw(keys[1])[0] == 200, 60, "the changes")
    view = lambda n: [addresses(n.find(k)) for k in keys]
    want = view(signers[0])
    later(net, 0)
    owner.restore()
    switch_on(sleepers + [owner])
    wait(lambda: all(n.role() == "serving" for n in net.up()), 120, "the four to serve")
    time.sleep(30)
    say("shown as saved:", owner.saved(keys), codes(owner))
    for code, problem in [] if control else each(lambda k: owner.put(k, [address(3)], renew=False), keys):
        say("for once:", code, problem.get("detail"))
        if code != 503 or problem.get("findable") or problem.get("not_undone"):
            raise Setup("the PUT was to fail plainly")
    switch_on(signers)
    net.settle()
    time.sleep(70)
    got = each(view, net.nodes)
    wrong = [g for g in got if g != want]
    if wrong:
        return "70 s after all serve, the updated and the withdrawn key give %s in place of %s at %d of 12 nodes" % (wrong[0], want, len(wrong))


run(main)
