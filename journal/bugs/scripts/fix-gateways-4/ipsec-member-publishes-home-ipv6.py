#!/usr/bin/env python3
"""A member's machine is wholly in a VPN that carries IPv4, forwards the node's port and shuts off IPv6. The community has only IPv4.

By default its address is on eth0, as with IPsec. --how says how else it is routed (see tunnels.py), or is "none". With --later or --restart the node has served at home first.
With --control the machine has no IPv6 address.
"""
import sys; sys.dont_write_bytecode = True
from tunnels import *

HOW, LATER = choice("how", "virtual"), "--later" in sys.argv or "--restart" in sys.argv


def forward(w, router, to):
    w.sh("nft 'add chain ip nat pre { type nat hook prerouting priority -100; };"
         f"add rule ip nat pre iifname wan udp dport 7500 dnat to {to}'", router.where)


def story(w):
    def enter():
        tunnel = vpn(w)
        forward(w, tunnel, TUNNEL_IP)
        route_into(w, tunnel, HOW)
        w.sh("ip -6 route add unreachable 2000::/3")

    def before():
        if not CONTROL:
            add6(w, w.router, 100, "eth0")
            w.sh("ip -6 route add default via fe80::1 dev eth0")
        forward(w, w.router, "192.168.1.2") if LATER or HOW == "none" else enter()

    found(w, before=before)
    if LATER or HOW == "none":
        seen_at(w, HOME6)
        say("at home it has", w.status()["addresses"])
        if HOW == "none":
            return
        if "--restart" in sys.argv:
            w.stop(w.node)
        enter()
        if "--restart" in sys.argv:
            w.start_node()
    seed, client = Torrent(w, "seed", TRACKER), Transmission(w)
    client.add(seed)
    last, leaked = None, False
    for _ in range(60 if LATER else 25):
        time.sleep(2)
        now = (w.status()["role"], w.member(2, "peer", w.me).stdout.split("until")[0].split()[1:], w.addresses(seed.hash),
               [(p["standing"], p.get("code")) for p in programs(w)])
        if now != last:
            say(*now)
        last, leaked = now, HOME6 in str(now) or leaked and not LATER
    if leaked:
        return "another member is given the home's IPv6 address, at which nothing can be sent"
    if not is_at(w, seed.hash, EXIT_IP):
        return "the seed is not found"


main(story)
