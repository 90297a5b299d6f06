#!/usr/bin/env python3
"""A small community's link no longer works although some of its peers are up and hold every record (D6). --control stops only the link's maker."""
import sys
sys.dont_write_bytecode = True
from common import *


def main(net, control):
    nodes = net.grow(option("members", 12))
    net.settle()
    left, maker = nodes[:option("left", 4)], nodes[-1]
    findable(left[0].put(key(0), [lib.address(1)], ttl=86400))
    invitations = [maker.call("GET", "/v1/invitation")[1] for _ in range(5)]
    named = lambda i: sum(p.startswith(n.peer) for n in left for p in i["peers"])
    invitation = max(invitations, key=named)
    need(named(invitation), "the link names no survivor")
    say("the link names", named(invitation), "of those who stay")
    for node in [maker] if control else nodes[len(left):]:
        node.stop()
    if option("wait", 0):
        time.sleep(option("wait", 0))
    else:  # Six hours pass, with every node off.
        up = net.up()
        each(lib.Node.stop, up)
        net.flags += ["--clock-offset", "6h"]
        each(lambda n: n.start(through=[]).ready(), up)
        time.sleep(30)
    wait(lambda: left[0].find(key(0))[0] == 200, 240, "the survivor to find the record")
    say("the survivor lists", left[0].status()["contacts"])
    new = [net.new().start("--network", invitation["link"], through=[]).ready() for _ in range(option("newcomers", 3))]
    end = time.time() + option("seconds", 150)
    while time.time() < end:
        codes = each(lambda n: n.find(key(0))[0], new)
        say(codes, [n.role() for n in new])
        if set(codes) == {200}:
            return
        time.sleep(15)
    return "the newcomers' lookups still give %s: %s" % (codes, new[0].command("status")[1][:400])


lib.run(main, 3000)
