#!/usr/bin/env python3
"""N2: there is no VPN. The line is ppp0, as with a mobile modem, and another link has a route by a gateway to one private subnet.
The provider gives the line a new address. In the control the other link has no such route. A veth stands in for PPP."""
import sys; sys.dont_write_bytecode = True
from home import *

NEXT_IP = "198.18.101.2"


def story(w):
    def links():
        w.sh("ip link set eth0 down; ip link set eth0 name ppp0; ip link set ppp0 up; ip route replace default via 192.168.1.1;"
             "ip link add eth1 type veth peer name switch; ip addr add 192.168.42.2/24 dev eth1; ip link set eth1 up; ip link set switch up")
        w.sh("true" if CONTROL else "ip route add default via 192.168.42.1 metric 700" if "--default" in sys.argv else "ip route add 192.168.43.0/24 via 192.168.42.1")

    found(w, before=links)
    torrent = Torrent(w, "film", TRACKER)
    aria2(w, torrent.file, 6881)
    need("the torrent is published", lambda: is_at(w, torrent.hash, HOME_IP))
    redialled = Router(w, 101, "192.168.2")
    w.sh("ip link delete ppp0")
    redialled.link("ppp0")
    w.sh("ip route add default via 192.168.2.1")
    seen_at(w, NEXT_IP, 120)
    if not holds(lambda: is_at(w, torrent.hash, NEXT_IP), 70, 3):
        say(w.addresses(torrent.hash), programs(w))
        return "a machine that never had a VPN has its torrent withdrawn"


main(story)
