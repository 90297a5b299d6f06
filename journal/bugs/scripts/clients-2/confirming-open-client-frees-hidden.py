#!/usr/bin/env python3
"""N3, N4: one aria2 is bound to a VPN. A second one is open, so the node asks for a confirmation, and the user gives it. The first is still
withheld. It is then started without its VPN. In the control the second is not confirmed."""
import sys; sys.dont_write_bytecode = True
from home import *


def story(w):
    found(w)
    secret, public = Torrent(w, "secret", TRACKER), Torrent(w, "public", TRACKER)
    tunnel = vpn(w)
    hidden = aria2(w, secret.file, 40001, "--interface=" + TUNNEL_IP)
    need("the first is withheld", lambda: withheld(w, "bound"))
    aria2(w, public.file, 6881)
    need("the second is judged", lambda: withheld(w, "left-vpn") or is_at(w, public.hash, HOME_IP))
    if withheld(w, "left-vpn") and not CONTROL:
        say(w.cli("confirm", "aria2", HOME_IP).stdout)
        need("the second is published", lambda: is_at(w, public.hash, HOME_IP))
    time.sleep(40)  # The first announces from its VPN once more.
    need("the first is still withheld", lambda: withheld(w, "bound") and not w.addresses(secret.hash), 1)
    w.stop(hidden, signal.SIGKILL)
    tunnel.drop()
    aria2(w, secret.file, 40001)
    leaked = holds(lambda: is_at(w, secret.hash, HOME_IP), 20, 2)
    say([(p["standing"], p.get("code"), p["keys"]) for p in programs(w)])
    if leaked:
        return "a torrent that was shared only in the VPN is published at the home's address"


main(story)
