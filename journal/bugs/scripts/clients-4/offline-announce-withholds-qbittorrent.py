#!/usr/bin/env python3
"""N2, C15: a machine with no VPN has no link for a moment, and a default qBittorrent announces to the plain URL meanwhile.

It is started then, as at a boot before the Wi-Fi is up. With --running it is published first, and is told to announce again in place
of a wait for its own turn, which does not show the bug. With --control the link is away for as long, and it starts or announces afterwards.
"""
import sys; sys.dont_write_bytecode = True
from home import *


def story(w):
    found(w)
    seed, clients = Torrent(w, "seed", TRACKER), []

    def announce():
        if clients:
            clients[0].call("torrents/reannounce", hashes="all")
        else:
            clients.append(QBittorrent(w))
            clients[0].add(seed)

    if "--running" in sys.argv:
        announce()
        need("the seed is found", lambda: is_at(w, seed.hash, HOME_IP))
        time.sleep(35)  # Its announce from eth0 has timed out by then.
    w.sh("ip addr flush dev eth0; ip link set eth0 down")
    time.sleep(3)
    if not CONTROL:
        announce()
    time.sleep(12)
    w.sh("ip link set eth0 up; ip addr add 192.168.1.2/24 dev eth0; ip route add default via 192.168.1.1")
    if CONTROL:
        time.sleep(2)
        announce()
    time.sleep(20)
    if not holds(lambda: is_at(w, seed.hash, HOME_IP), 70, 2):
        say(programs(w))
        return "90 s after the link is back, another member is told that nobody has the torrent"


main(story)
