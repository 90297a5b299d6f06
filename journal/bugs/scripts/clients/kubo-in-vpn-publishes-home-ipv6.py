#!/usr/bin/env python3
"""N1, N2, guides/vpn: the whole machine is in a VPN, in both IP versions, before the node and Kubo first start.

In the control the home's line has no IPv6 address.
"""
import sys; sys.dont_write_bytecode = True
from home import *


def story(w):
    def connect():
        add6(w, vpn(w).take_all(), 200, "tun0")
        w.sh("ip -6 route add ::/1 via fe80::1 dev tun0; ip -6 route add 8000::/1 via fe80::1 dev tun0")
        # A kill switch: nothing at all leaves by the home's line.
        w.sh("nft 'add table inet kill; add chain inet kill out { type filter hook output priority 0; }; add rule inet kill out oifname eth0 drop'")
        if CONTROL:
            w.sh(f"ip addr del {HOME6}/64 dev eth0")

    found(w, six=9, before=connect, flags=["--interface", "tun0"] * ("--interface" in sys.argv))
    seen_at(w, EXIT_IP)
    kubo = UsersKubo(w)
    cid = kubo.add(os.urandom(100))
    addresses = need("the file is published", lambda: w.addresses(cid), 120, 2)
    say("the node is at", w.status()["addresses"], w.cli("confirm").stdout)
    say("readers get", [a.split("/p2p/")[0] for a in addresses if "cert" not in a])
    if is_at(w, cid, HOME6):
        return f"every member is given the home's address {HOME6}, although the VPN is up and no packet leaves beside it"


main(story)
