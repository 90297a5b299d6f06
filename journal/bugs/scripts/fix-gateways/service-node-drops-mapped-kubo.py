#!/usr/bin/env python3
"""C20, N2: the node runs as a user of its own. Kubo names the home's address with a port that the router maps to its own.
The provider then gives the home another address.

The control's outer port is the same as the inner one.
"""
import sys; sys.dont_write_bytecode = True
from home import *


def story(w):
    found(w, uid=SERVICE)
    port, moved = 4001 if CONTROL else 24001, "198.18.100.3"
    kubo = UsersKubo(w, user(DESKTOP), config={"Addresses.Announce": [f"/ip4/{HOME_IP}/tcp/{port}"], "Swarm.DisableNatPortMap": True})
    cid = kubo.add(os.urandom(100))
    need("the file is published", lambda: is_at(w, cid, HOME_IP))
    kubo.settle()
    say(w.addresses(cid))
    w.sh(f"ip addr flush dev wan; ip addr add {moved}/24 dev wan; ip route replace default via 198.18.100.1", w.router.where)
    seen_at(w, moved, 180)
    if not holds(lambda: is_at(w, cid, moved), 80, 3):
        say(programs(w))
        return "80 s after the change of address the file has these addresses: %s" % w.addresses(cid)


main(story)
