#!/usr/bin/env python3
"""C20: a program provides one CID over Routing V1, and takes a new peer ID at each of nine runs, as a libp2p host does by default.

The control keeps its ID.
"""
import sys; sys.dont_write_bytecode = True
from home import *


def story(w):
    found(w)
    cid = random_cid()
    codes = [signed_provide([cid], (f"/ip4/0.0.0.0/tcp/{4100 + run}",), bytes([1 if CONTROL else run]) * 32) for run in range(1, 10)]
    say(codes, given(w, cid))
    if not holds(lambda: any(a.endswith("/4109") for a in given(w, cid)), 65, 5):
        return f"the ninth run gets {codes[-1]}, and readers are given only runs that have ended"


main(story)
