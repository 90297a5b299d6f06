#!/usr/bin/env python3
"""A founder runs inside a VPN with a forwarded port. Its link must not have the machine's own address (D6).
--control gives the community a second reachable member. --bind=1 adds --interface, which prevents it."""
import os, sys
sys.dont_write_bytecode = True
HERE = os.path.dirname(os.path.abspath(__file__))
sys.path[:1] = [HERE + "/../running", os.environ["LANTERNWAY_BUGS"] + "/running"]
from homes import *


def main(net, control):
    home, vpn = Server(net, 1), Router(net, 20, forward=True)
    vpn.sh(f"ip link add p2 type veth peer name tun0 netns {home.pid}; ip link set p2 master lan up")
    home.sh("ip addr add 192.168.1.2/24 dev tun0; ip link set tun0 up; ip route replace default via 192.168.1.1")
    bind = ["--interface", "tun0"] if lib.option("bind", 0) else []
    founder = home.node().start("--network", net.file, *bind).ready()
    first = link(founder, vpn.ip)
    members = [Router(net, n).host().node() for n in (2, 3, 4)] + ([Server(net, 5).node()] if control else [])
    for member in members:
        member.start(first).ready()
    wait(lambda: founder.role() == "serving" and founder.status()["addresses"] == ["/ip4/%s/udp/7500" % vpn.ip], 120, "the founder to serve at the VPN's address")
    time.sleep(20)
    peers = must(founder.call("GET", "/v1/invitation"), "invite")["peers"]
    say("the founder is seen at", founder.status()["addresses"], "and its link names", [p.split("@")[1] for p in peers])
    if leaked := [a for a in [home.ip] if any(a in p for p in peers)]:
        return "the link of a node inside a VPN has the home's addresses %s beside its key" % leaked


run(main, 400)
