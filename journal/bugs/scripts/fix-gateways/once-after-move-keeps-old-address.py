#!/usr/bin/env python3
"""C3: a node with leases gets a new address, and the user provides a key for once just after it has noticed.

The control has no leases.
"""
import sys; sys.dont_write_bytecode = True
from home import *


def story(w):
    found(w)
    moved, key, seed = "198.18.100.3", os.urandom(20).hex(), os.urandom(20).hex()
    if not CONTROL:
        announce(seed, 6881, "started", want=0)
        need("it is published", lambda: w.record(seed))
    w.sh(f"ip addr flush dev wan; ip addr add {moved}/24 dev wan; ip route replace default via 198.18.100.1", w.router.where)
    seen_at(w, moved, 180)
    say(w.run(PROGRAM, "provide", key, "--once", "--address", "/ip4/0.0.0.0/tcp/8080").stdout, w.addresses(key))
    if not holds(lambda: is_at(w, key, moved), 90, 2):
        return "90 s later the record has %s" % w.addresses(key)
    say("follows")


main(story)
