#!/usr/bin/env python3
"""The founder's laptop, on the founder's LAN and without a hairpin, provides a file at its own address. --control puts it in another home."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.environ["LANTERNWAY_BUGS"] + "/running")
from homes import *


def main(net, control):
    home = Router(net, 1, forward=True)
    founder, friend = home.host().node(), Router(net, 2).host().node()
    laptop = (Router(net, 3) if control else home).host().node()
    invitation = link(founder.start("--network", net.file).ready(), home.ip)
    friend.start(invitation).ready()
    laptop.start(invitation, "--listen", ":7501").ready()
    wait(lambda: friend.put(key(0), [address(1)])[1].get("findable"), 90, "the friend's record to be findable")
    time.sleep(70)
    code, outcome = laptop.put(key(1), ["/ip4/0.0.0.0/tcp/80"])
    file, peer = friend.find(key(1))[0], friend.call("GET", "/v1/peers/" + laptop.peer)[0]
    say("the laptop's lookup:", laptop.find(key(0))[0], "its provide:", code, outcome.get("detail"), codes(laptop))
    if (file, peer) != (200, 200):
        return "the friend's lookups of the laptop's file and of the laptop give %d and %d" % (file, peer)


run(main, 400)
