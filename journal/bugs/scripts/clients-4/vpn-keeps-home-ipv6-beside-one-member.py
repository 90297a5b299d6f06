#!/usr/bin/env python3
"""N2: a node behind a closed router is running at a home with IPv6, when a VPN takes IPv4 and makes IPv6 unreachable.

One other member has IPv6. With --control nine have.
"""
import sys; sys.dont_write_bytecode = True
from home import *


def story(w):
    found(w, six=9 if CONTROL else 1)
    seen_at(w, HOME6)
    seed = Torrent(w, "seed", TRACKER)
    Transmission(w).add(seed)
    need("the seed is found", lambda: is_at(w, seed.hash, HOME_IP))
    vpn(w).take_all()
    w.sh("ip -6 route add unreachable 2000::/3")
    if not holds(lambda: is_at(w, seed.hash, EXIT_IP), 240, 2):
        say(w.member(2, "peer", w.me).stdout, programs(w))
        return "4 minutes after the VPN has come up, the seed is still withdrawn"
    say("it is found at", w.addresses(seed.hash))


main(story)
