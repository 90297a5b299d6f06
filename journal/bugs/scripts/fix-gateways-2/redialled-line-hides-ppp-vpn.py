#!/usr/bin/env python3
"""N3: the line is ppp0, and the whole machine is in a VPN on ppp1, where Transmission is published. The line is redialled, and the VPN
outlives that. Then aria2 starts, and the VPN drops. In the control the line is not redialled. Veths stand in for PPP."""
import sys; sys.dont_write_bytecode = True
from home import *


def story(w):
    found(w, before=lambda: w.sh("ip link set eth0 down; ip link set eth0 name ppp0; ip link set ppp0 up; ip route replace default via 192.168.1.1"))
    tunnel = vpn(w, "ppp1").take_all()
    first, secret = Torrent(w, "first", TRACKER), Torrent(w, "secret", TRACKER)
    Transmission(w).add(first)
    need("Transmission is published in the VPN", lambda: is_at(w, first.hash, EXIT_IP), 120)
    if not CONTROL:
        w.sh("sysctl -qw net.ipv4.ip_forward=0", tunnel.where)  # Nothing passes through the VPN while its line is down.
        w.sh("ip link delete ppp0")
        time.sleep(3)
        w.router.link("ppp0")
        w.sh("ip route add default via 192.168.1.1")
        w.sh("sysctl -qw net.ipv4.ip_forward=1", tunnel.where)
    aria2(w, secret.file, 6881)
    need("aria2 is published in the VPN", lambda: is_at(w, secret.hash, EXIT_IP))
    tunnel.drop()
    seen_at(w, HOME_IP, 120)
    leaked = holds(lambda: is_at(w, secret.hash, HOME_IP), 65, 3)
    say([(p["name"], p["standing"], p.get("code")) for p in programs(w)])
    if leaked:
        return "a torrent that was shared only in the VPN is published at the home's address"


main(story)
