#!/usr/bin/env python3
"""N3: the whole machine is in a VPN on tun0 that leaves out the private and reserved ranges, 192.0.2.0/24 among them. Then it drops.

With --control the VPN takes that range too. With --bound Transmission is bound to the tunnel's address, and the VPN stays up.
"""
import sys; sys.dont_write_bytecode = True
from tunnels import *


def story(w):
    def enter():
        w.tunnel = vpn(w)
        route_into(w, w.tunnel, "ranges")
        if CONTROL:
            w.sh("ip route add 192.0.2.0/24 via 10.8.0.1")

    found(w, before=enter)
    seen_at(w, EXIT_IP)
    seed = Torrent(w, "seed", TRACKER)
    Transmission(w, settings={"bind-address-ipv4": TUNNEL_IP} if "--bound" in sys.argv else {}).add(seed)
    if not holds(lambda: is_at(w, seed.hash, EXIT_IP), 40):
        say(programs(w))
        return "the seed is withheld, though the whole machine is in the VPN"
    if "--bound" in sys.argv:
        return
    say("in the VPN the seed is at", w.addresses(seed.hash))
    w.tunnel.drop()
    say("the VPN has dropped")
    seen_at(w, HOME_IP, 120)
    leaks = holds(lambda: is_at(w, seed.hash, HOME_IP), 40)
    say(w.addresses(seed.hash), [(p["standing"], p.get("code")) for p in programs(w)])
    if leaks:
        return "after the VPN has dropped, another member finds the torrent at the home's address"


main(story)
