#!/usr/bin/env python3
"""N3, N4: the machine has its public address itself, and is in a PPP VPN. That comes back at another address, and the user confirms
"any", as the guide says. It comes back at a third. In the control the machine is behind a NAT. A veth stands in for PPP.
With --early the machine is behind a NAT, and the user confirms during the first stay."""
import sys; sys.dont_write_bytecode = True
from home import *

EARLY = "--early" in sys.argv


def story(w):
    if CONTROL or EARLY:
        found(w)
    else:
        w.found()
    torrent, tunnel = Torrent(w, "film", TRACKER), None
    for stay in range(2 if EARLY else 3):
        if tunnel:
            tunnel.drop()
            seen_at(w, HOME_IP, 120)
        tunnel = Router(w, 200 + stay, f"10.8.{stay}").link("ppp0").take_all()
        seen_at(w, tunnel.ip, 120)
        if stay == 0:
            aria2(w, torrent.file, 6881)
            need("it is published in the VPN", lambda: is_at(w, torrent.hash, tunnel.ip))
        if stay == (0 if EARLY else 1):
            need("it is judged", lambda: EARLY or withheld(w, "left-vpn") or is_at(w, torrent.hash, tunnel.ip), 90)
            time.sleep(3)
            say(w.run(PROGRAM, "confirm", "aria2", "any").stdout)
            need("it is published on the user's word", lambda: is_at(w, torrent.hash, tunnel.ip), 90)
    if not holds(lambda: is_at(w, torrent.hash, tunnel.ip), 65, 3):
        say(programs(w))
        return "the torrent has not come back with the VPN, though the user has confirmed any address in it"


main(story)
