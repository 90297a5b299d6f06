#!/usr/bin/env python3
"""The founder of a community of four reachable members gets a new disk, with only its identity and network file.
--way=clock: its first start is under a clock that is a day slow, as on a board without a battery. That is then put right.
--way=off: the clock is right, and the other members come back after --hours (default 72).
--control has a right clock, and members who come back after one hour."""
import sys
sys.dont_write_bytecode = True
from common import *


def main(net, control):
    founder = found(net)
    link = founder.invite()
    others = [join(net, link) for _ in range(3)]
    net.settle()
    for n in net.nodes:
        wait(lambda: taken(n.put(key(n.i), [address(n.i)], 86400)), 60, "an offer")
    wait(lambda: others[0].find(key("none"))[0] == 404, 120, "not found")
    founder.kill()
    founder.wipe()
    if option("way", "clock") == "clock":
        founder.start("--network", net.file, "--clock-offset=%dh" % (0 if control else -24)).ready()
        time.sleep(10)
        founder.stop()
        founder.start().ready()
    else:
        later(net, 60 if control else 60 * option("hours", 72))
        founder.start("--network", net.file).ready()
        switch_on(others)
    net.settle()
    began = time.time()
    while True:
        absent = each(lambda n: n.find(key(os.urandom(8)))[0], net.nodes)
        present = each(lambda n: founder.find(key(n.i))[0], others)
        say("keys without records:", absent, "the members' keys:", present, "founder:", codes(founder), "held", len(founder.held()),
            "a member:", codes(others[0]), "healthz", [n.raw("GET", "/healthz")[0] for n in net.nodes])
        if set(absent) == {404}:
            return
        if time.time() - began > option("until", 150):
            return "%d s after all four serve, keys without records give %s, and the founder says %s" % (time.time() - began, absent, codes(founder))
        time.sleep(20)


run(main)
