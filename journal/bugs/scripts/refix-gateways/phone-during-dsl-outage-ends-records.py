#!/usr/bin/env python3
"""N2, A2: no VPN. The line ppp0 is redialled while a phone is plugged in, which is never used. The phone goes, and the node is restarted.

The control has no phone. A veth stands in for PPP."""
import sys; sys.dont_write_bytecode = True
from home import *


def story(w):
    found(w, before=lambda: w.sh("ip link set eth0 down; ip link set eth0 name ppp0; ip link set ppp0 up; ip route replace default via 192.168.1.1"))
    torrent = Torrent(w, "film", TRACKER)
    aria2(w, torrent.file, 6881)
    need("the torrent is published", lambda: is_at(w, torrent.hash, HOME_IP))
    w.sh("ip link delete ppp0")
    if not CONTROL:
        w.sh("ip link add usb0 type veth peer name phone; ip addr add 192.168.42.2/24 dev usb0; ip link set usb0 up; ip link set phone up;"
             "ip route add default via 192.168.42.1 metric 700")
    w.router.link("ppp0")
    w.sh("ip route add default via 192.168.1.1")
    time.sleep(5)
    if not CONTROL:
        w.sh("ip link delete usb0")
    time.sleep(10)
    need("it is still published", lambda: is_at(w, torrent.hash, HOME_IP))
    w.stop(w.node)
    w.start_node()
    time.sleep(15)
    if not holds(lambda: is_at(w, torrent.hash, HOME_IP), 65, 3):
        say(w.status()["addresses"], programs(w))
        return "the torrent is withdrawn, though there was no VPN and the node has the same address"


main(story)
