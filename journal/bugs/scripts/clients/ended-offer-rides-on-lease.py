#!/usr/bin/env python3
"""A3, C3: an offer for 20 s shares its record with a client's announce, and the node is switched off.

The control has no announce.
"""
import sys; sys.dont_write_bytecode = True
from home import *


def story(w):
    found(w)
    key, brief = os.urandom(20).hex(), "/ip4/203.0.113.9/tcp/8000"
    if not CONTROL:
        announce(key, 6881)
        need("the announce is published", lambda: w.addresses(key))
    if w.cli("provide", key, "--address", brief, "--once", "--ttl", "20s").returncode:
        raise SetUp("not saved")
    w.stop(w.node)
    time.sleep(85)
    if brief in w.addresses(key, reader=3):
        return f"85 s after an offer for 20 s, a new reader is given its address, as good until {w.record(key, 3)['expires']}"


main(story)
