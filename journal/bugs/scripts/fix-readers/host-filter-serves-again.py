#!/usr/bin/env python3
"""A probe, and no find. A node is behind a NAT that admits only hosts which it has sent to in the last --memory seconds. Once strangers have failed, it must stay a client (B22).
--control gives that NAT a memory of 30 minutes."""
import os, sys
sys.dont_write_bytecode = True
HERE = os.path.dirname(os.path.abspath(__file__))
sys.path[:1] = [HERE + "/../running", os.environ["LANTERNWAY_BUGS"] + "/running"]
from homes import *


def main(net, control):
    servers = [Server(net, n + 1).node() for n in range(lib.option("members", 7))]
    invitation = link(servers[0].start("--network", net.file).ready())
    for member in servers[1:]:
        member.start(invitation).ready()
    net.settle()
    for n in 41, 42:
        Router(net, n).host().node().start(invitation).ready()
    home = Router(net, 40, forward=True)
    home.sh("nft -f -", """table ip hosts {
        set known { type ipv4_addr; flags dynamic; timeout %ds; }
        chain through { type filter hook forward priority 0
            oifname wan update @known { ip daddr }
            iifname wan ip saddr != @known drop
        }
    }""" % (1800 if control else lib.option("memory", 30)))
    node, roles = home.host().node().start(invitation).ready(), []
    for _ in range(lib.option("seconds", 780) // 3):
        roles.append(node.role())
        roles[-2:-1] == roles[-1:] or say(roles[-1])
        time.sleep(3)
    say("it served for", 3 * roles.count("serving"), "s")
    terms = sum(a != "serving" and b == "serving" for a, b in zip([0] + roles, roles))
    if terms > 1:
        return "a node that no stranger can reach became a member %d times" % terms


run(main, 1500)
