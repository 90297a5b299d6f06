#!/usr/bin/env python3
"""N2, A2: the machine's own line is ppp0, and there is no VPN. A second link, which is never used, is up for 5 s.

The control's second link has no gateway.
"""
import sys; sys.dont_write_bytecode = True
from home import *


def story(w):
    found(w, before=lambda: w.sh("ip link set eth0 down; ip link set eth0 name ppp0; ip link set ppp0 up; ip route replace default via 192.168.1.1"))
    torrent = Torrent(w, "film", TRACKER)
    aria2(w, torrent.file, 6881)
    need("the torrent is published", lambda: is_at(w, torrent.hash, HOME_IP))
    w.sh("ip link add usb0 type veth peer name phone; ip addr add 192.168.42.2/24 dev usb0; ip link set usb0 up; ip link set phone up")
    if not CONTROL:
        w.sh("ip route add default via 192.168.42.1 metric 700")
    time.sleep(5)
    w.sh("ip link delete usb0")
    time.sleep(15)
    if not holds(lambda: is_at(w, torrent.hash, HOME_IP), 70, 3):
        say(w.status()["addresses"], programs(w))
        return "the torrent is withdrawn for good, though the node never changed its line or its address"


main(story)
