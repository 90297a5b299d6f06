#!/usr/bin/env python3
"""A lone founder with default settings runs "invite" on a machine that is wholly in a VPN. Its home's router maps ports.

--how says how the VPN is routed (see tunnels.py). With --later it comes up under the running node, and "invite" is run
--wait seconds after that. With --control the router maps no ports.
"""
import sys; sys.dont_write_bytecode = True
from tunnels import *


def story(w):
    w.sh("ip link set lo up")
    w.outside_pid, w.outside = w.namespace()
    router = Router(w, 100, "192.168.1").link("eth0")
    w.sh("ip route add default via 192.168.1.1")
    if not CONTROL:
        maps_ports(w, router)
    enter = lambda: route_into(w, vpn(w), choice("how", "ranges"))
    if "--later" not in sys.argv:
        enter()
    w.run(PROGRAM, "network", "new", "club", "--difficulty", "1")
    w.start(PROGRAM, "node", "--data", "home", "--network", "club.toml", "--mdns=false")
    need("the node is healthy", lambda: web(API + "/healthz")[0] == 200)
    if "--later" in sys.argv:
        time.sleep(5)
        enter()
    time.sleep(int(choice("wait", "10")))
    say(w.sh("ip route get 198.18.1.1").split("\n")[0], {k: w.status().get(k) for k in ("role", "addresses", "mapping")})
    invitation = w.cli("invite", "--json")
    say(invitation.returncode, invitation.stdout[-200:], invitation.stderr)
    if HOME_IP in invitation.stdout:
        return "the link names the home's IPv4 address, which the VPN hides"


main(story)
