#!/usr/bin/env python3
"""N3, N4: on a trip, a client that is routed into a VPN is confirmed at the hotel's address. At home it is confirmed without the VPN.

It then goes back into the VPN, with another torrent, and the VPN drops. The control confirms nothing on the trip."""
import sys; sys.dont_write_bytecode = True
from home import *


def story(w):
    found(w)
    hotel = Router(w, 150, "192.168.42").link("usb0").take_all()
    seen_at(w, hotel.ip)
    tunnel = vpn(w)
    route = lambda: w.sh("ip route add default via 10.8.0.1 table 100")
    route()
    w.sh(f"ip rule add uidrange {DESKTOP}-{DESKTOP} table 100")
    harmless, secret = Torrent(w, "harmless", TRACKER), Torrent(w, "secret", TRACKER)
    w.sh(f"chown -R {DESKTOP} files")
    client = aria2(w, harmless.file, 6881, where=user(DESKTOP))
    name = need("it is withheld", lambda: withheld(w, "routed"))[0]["name"]
    if not CONTROL:
        w.run(PROGRAM, "confirm", name, hotel.ip)
    tunnel.drop()
    hotel.drop()
    seen_at(w, HOME_IP)
    need("it is withheld at home", lambda: withheld(w, "left-vpn"))
    w.run(PROGRAM, "confirm", name, HOME_IP)
    need("it is published", lambda: is_at(w, harmless.hash, HOME_IP))
    w.stop(client, signal.SIGKILL)
    tunnel.link("tun0")
    route()
    aria2(w, secret.file, 6881, where=user(DESKTOP))
    need("both are withheld in the VPN", lambda: sum(p["keys"] for p in withheld(w, "routed")) == 2)
    time.sleep(3)
    tunnel.drop()
    leaked = holds(lambda: is_at(w, secret.hash, HOME_IP), 40, 2)
    say(programs(w))
    if leaked:
        return "when the VPN drops, a torrent that was shared only in it is published at the home's address"


main(story)
