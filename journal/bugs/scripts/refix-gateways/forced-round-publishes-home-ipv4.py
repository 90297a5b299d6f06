#!/usr/bin/env python3
"""N1, N2: Kubo names the home's public IPv4 address, as with a forwarded port, and has shared a file. The whole machine enters a VPN.

In the control Kubo does not name that address."""
import sys; sys.dont_write_bytecode = True
from home import *


def story(w):
    desktop(w)
    kubo = UsersKubo(w, config={"Swarm.DisableNatPortMap": True, "Addresses.AppendAnnounce": [f"/ip4/{HOME_IP}/tcp/4001"] * (not CONTROL)})
    cid = kubo.add(os.urandom(100))
    need("the file is published", lambda: is_at(w, cid, HOME_IP))
    kubo.settle()
    full_vpn(w)
    seen_at(w, EXIT_IP)
    seen_at(w, "2001:db8:200::2")
    time.sleep(70)
    say(programs(w), w.addresses(cid))
    if is_at(w, cid, HOME_IP):
        return "the record that is signed in the VPN has the home's IPv4 address"


main(story)
