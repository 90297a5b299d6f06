#!/usr/bin/env python3
"""N3: the whole machine is in a VPN, which drops. Kubo is then started with the same files and a new peer ID.

The control keeps the peer ID.
"""
import sys; sys.dont_write_bytecode = True
from home import *


def story(w):
    found(w)
    tunnel = vpn(w).take_all()
    seen_at(w, EXIT_IP)
    kubo = UsersKubo(w)
    cid = kubo.add(os.urandom(100))
    need("the file is at the VPN's address", lambda: is_at(w, cid, EXIT_IP))
    w.stop(kubo.process)
    if not CONTROL:
        kubo.run("key", "rotate", "--oldkey", "old")
    tunnel.drop()
    seen_at(w, HOME_IP)
    need("the file is withdrawn", lambda: withheld(w, "left-vpn") and not w.record(cid))
    kubo.start()
    kubo.run("routing", "reprovide", check=False)
    leaked = holds(lambda: is_at(w, cid, HOME_IP), 80, 2)
    say(programs(w), w.addresses(cid))
    if leaked:
        return "a file that was shared only in the VPN is published at the home's address, with no confirmation"


main(story)
