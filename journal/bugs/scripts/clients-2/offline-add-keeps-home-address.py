#!/usr/bin/env python3
"""N2, C20: the node starts while the line is down, and Kubo, which names the home's IPv4 address, adds a file and is stopped. The whole
machine enters a VPN, and the line comes back. In the control the node has been running since before the line went down."""
import sys; sys.dont_write_bytecode = True
from home import *


def story(w):
    found(w)
    kubo = UsersKubo(w, config={"Swarm.DisableNatPortMap": True, "Addresses.AppendAnnounce": [f"/ip4/{HOME_IP}/tcp/4001"]})
    first = kubo.add(os.urandom(100))
    need("a first file is published at home, so the node knows that address", lambda: is_at(w, first, HOME_IP))
    kubo.settle()
    w.sh("sysctl -qw net.ipv4.ip_forward=0", w.router.where)
    if not CONTROL:
        w.stop(w.node)
        w.node = w.start(PROGRAM, "node", "--data", "home", *w.common)
        need("the node answers", lambda: w.status()["role"])
    before = sum(p["keys"] for p in programs(w))
    cid = kubo.add(os.urandom(100))
    need("the node has the lease", lambda: sum(p["keys"] for p in programs(w)) > before)
    time.sleep(2)
    w.stop(kubo.process, signal.SIGKILL)
    vpn(w).take_all()
    w.sh("sysctl -qw net.ipv4.ip_forward=1", w.router.where)
    seen_at(w, EXIT_IP)
    need("the file is published in the VPN", lambda: is_at(w, cid, EXIT_IP), 120)
    time.sleep(65)
    say(programs(w), [a.split("/p2p/")[0] for a in w.addresses(cid) if "cert" not in a])
    if is_at(w, cid, HOME_IP):
        return "a record that was first published in the VPN has the home's address"


main(story)
