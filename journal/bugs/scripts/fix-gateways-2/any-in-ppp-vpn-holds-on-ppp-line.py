#!/usr/bin/env python3
"""N3, N4: the user confirms "any" in a VPN on ppp0, as the changelog says. The VPN drops, and a modem is dialled, which gets the free name
ppp0, while the LAN still has its gateway. In the control nothing is confirmed. Veths stand in for PPP."""
import sys; sys.dont_write_bytecode = True
from home import *


def story(w):
    found(w)
    torrent = Torrent(w, "secret", TRACKER)
    tunnel = vpn(w, "ppp0").take_all()
    aria2(w, torrent.file, 6881)
    need("it is published in the VPN", lambda: is_at(w, torrent.hash, EXIT_IP), 120)
    tunnel.drop()
    tunnel = Router(w, 201, "10.8.1").link("ppp0").take_all()
    seen_at(w, tunnel.ip, 120)
    need("it is judged at the next address", lambda: withheld(w, "left-vpn") or is_at(w, torrent.hash, tunnel.ip), 90)
    if not CONTROL:
        w.run(PROGRAM, "confirm", "aria2", "any")
        need("it is published there", lambda: is_at(w, torrent.hash, tunnel.ip), 90)
    tunnel.drop()
    seen_at(w, HOME_IP, 120)
    need("it is withheld at home", lambda: withheld(w, "left-vpn"))
    line = Router(w, 101, "10.64.0").link("ppp0")
    w.sh("ip route delete default; ip route add default via 192.168.1.1 metric 600; ip route add default via 10.64.0.1")
    seen_at(w, line.ip, 120)
    if holds(lambda: is_at(w, torrent.hash, line.ip), 65, 3):
        return "a torrent that was shared only in the VPN is published at the address of the modem's line"


main(story)
