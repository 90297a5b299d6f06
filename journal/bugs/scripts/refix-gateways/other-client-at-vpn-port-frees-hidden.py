#!/usr/bin/env python3
"""N3: aria2 shares a torrent bound to a VPN, at the one port that this forwards. Another program takes over that port, and aria2 is started unbound.

In the control the other program has another port."""
import sys; sys.dont_write_bytecode = True
from home import *


def story(w):
    found(w)
    secret = Torrent(w, "secret", TRACKER)
    vpn(w)
    client = aria2(w, secret.file, 40001, "--interface=" + TUNNEL_IP)
    need("it is withheld", lambda: withheld(w, "bound"))
    w.stop(client, signal.SIGKILL)
    w.start("socat", f"TCP4-LISTEN:{40002 if CONTROL else 40001},bind={TUNNEL_IP},reuseaddr,fork", "/dev/null")
    time.sleep(2)
    aria2(w, secret.file, 6881)
    leaked = holds(lambda: is_at(w, secret.hash, HOME_IP), 30, 2)
    say(programs(w))
    if leaked:
        return "a torrent that was shared only in the VPN is published at the home's address"


main(story)
