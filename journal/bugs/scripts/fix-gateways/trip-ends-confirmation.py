#!/usr/bin/env python3
"""N4: a client is `routed` by another link, and is confirmed at the home's address. The node is elsewhere for a while, and comes back.

The control stays at home.
"""
import sys; sys.dont_write_bytecode = True
from home import *


def story(w):
    found(w)
    w.sh(f"ip link add wlan0 type veth peer name air netns {w.router.pid}; ip addr add 192.168.2.2/24 dev wlan0; ip link set wlan0 up")
    w.sh("ip addr add 192.168.2.1/24 dev air; ip link set air up", w.router.where)  # Both links lead to the same router.
    w.sh(f"ip route add default via 192.168.2.1 table 100; ip rule add uidrange {DESKTOP}-{DESKTOP} table 100")
    torrent = Torrent(w, "film", TRACKER)
    w.sh(f"chown -R {DESKTOP} files")
    aria2(w, torrent.file, 6881, where=user(DESKTOP))
    name = need("it is withheld", lambda: withheld(w, "routed"))[0]["name"]
    w.run(PROGRAM, "confirm", name, HOME_IP)
    need("it is published", lambda: is_at(w, torrent.hash, HOME_IP))
    if not CONTROL:
        phone = Router(w, 150, "192.168.42").link("usb0").take_all()
        seen_at(w, phone.ip)
        need("it is withdrawn there", lambda: not w.record(torrent.hash))
        phone.drop()
        seen_at(w, HOME_IP)
    if not holds(lambda: is_at(w, torrent.hash, HOME_IP), 80, 3):
        say(programs(w))
        return "80 s after the node is back at the confirmed address, the client is still withheld"


main(story)
