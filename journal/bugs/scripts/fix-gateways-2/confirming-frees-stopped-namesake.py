#!/usr/bin/env python3
"""N3, N4: an open aria2 is published, and a second one is bound to a VPN. Both stop. The open one starts again with a new torrent,
so the node asks for a confirmation, and gets it. The second is then started without its VPN. In the control nothing is confirmed."""
import sys; sys.dont_write_bytecode = True
from home import *


def story(w):
    found(w)
    secret, public, later = (Torrent(w, name, TRACKER) for name in ("secret", "public", "later"))
    plain = aria2(w, public.file, 6881)
    need("the open one is published", lambda: is_at(w, public.hash, HOME_IP))
    tunnel = vpn(w)
    hidden = aria2(w, secret.file, 40001, "--interface=" + TUNNEL_IP)
    need("the other is withheld", lambda: withheld(w, "bound"))
    for client in (hidden, plain):
        w.stop(client, signal.SIGKILL)
    tunnel.drop()
    aria2(w, later.file, 6881)
    need("the open one is judged", lambda: withheld(w, "left-vpn") or is_at(w, later.hash, HOME_IP))
    if withheld(w, "left-vpn") and not CONTROL:
        say(w.run(PROGRAM, "confirm", "aria2", HOME_IP).stdout)
        need("it is published", lambda: is_at(w, later.hash, HOME_IP))
    aria2(w, secret.file, 40001)
    if holds(lambda: is_at(w, secret.hash, HOME_IP), 20, 2):
        return "a torrent that was shared only in the VPN is published at the home's address"


main(story)
