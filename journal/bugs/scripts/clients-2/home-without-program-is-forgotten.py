#!/usr/bin/env python3
"""N2: the node runs at home, and the user starts Kubo only once the whole machine is in a VPN. Kubo names the home's IPv4 address,
as with a forwarded port. In the control, some program has been published at home before."""
import sys; sys.dont_write_bytecode = True
from home import *


def story(w):
    found(w)
    seen_at(w, HOME_IP)
    need("the user's own offer is saved at home", lambda: w.cli("provide", "11" * 20).returncode == 0)
    if CONTROL:
        announce("22" * 20, 6881)
        need("the announce is published", lambda: is_at(w, "22" * 20, HOME_IP))
    kubo = UsersKubo(w, start=False, config={"Swarm.DisableNatPortMap": True, "Addresses.AppendAnnounce": [f"/ip4/{HOME_IP}/tcp/4001"]})
    time.sleep(20)
    vpn(w).take_all()
    seen_at(w, EXIT_IP)
    kubo.start()
    cid = kubo.add(os.urandom(100))
    need("the file is published", lambda: w.addresses(cid), 100)
    time.sleep(40)
    say(programs(w), w.addresses(cid))
    if is_at(w, cid, HOME_IP):
        return "a file that was shared only in the VPN is published with the home's address, which the node has had"


main(story)
