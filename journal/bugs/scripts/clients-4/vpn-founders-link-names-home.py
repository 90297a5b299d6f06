#!/usr/bin/env python3
"""D6, N2: a founder is alone, on a machine whose VPN takes IPv4 and makes IPv6 unreachable, and runs "invite".

With --control the machine has no IPv6 address from its home.
"""
import sys; sys.dont_write_bytecode = True
from home import *


def story(w):
    w.sh("ip link set lo up")
    w.outside_pid, w.outside = w.namespace()
    router = Router(w, 100, "192.168.1").link("eth0")
    w.sh("ip route add default via 192.168.1.1")
    if not CONTROL:
        add6(w, router, 100, "eth0")
        w.sh("ip -6 route add default via fe80::1 dev eth0")
    vpn(w).take_all()
    w.sh("ip -6 route add unreachable 2000::/3")
    w.run(PROGRAM, "network", "new", "club", "--difficulty", "1")
    w.start(PROGRAM, "node", "--data", "home", "--network", "club.toml")
    need("the node is healthy", lambda: web(API + "/healthz")[0] == 200)
    invitation = w.cli("invite", "--json")
    say(invitation.returncode, invitation.stdout[-300:], invitation.stderr)
    if HOME6 in invitation.stdout:
        return "the link names only the home's IPv6 address, which the VPN hides and at which the node cannot answer"


main(story)
