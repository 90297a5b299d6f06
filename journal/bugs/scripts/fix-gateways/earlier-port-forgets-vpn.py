#!/usr/bin/env python3
"""N3: a client has shared a harmless torrent at home. It is then bound to a VPN, at the port that this forwards, and shares another.
The VPN drops, and the client is started as at first. The control leaves out the first run.
"""
import sys; sys.dont_write_bytecode = True
from home import *


def story(w):
    found(w)
    harmless, secret = Torrent(w, "harmless", TRACKER), Torrent(w, "secret", TRACKER)
    if not CONTROL:
        client = aria2(w, harmless.file, 6881)
        need("it is published", lambda: is_at(w, harmless.hash, HOME_IP))
        w.stop(client, signal.SIGKILL)
    tunnel = vpn(w)
    client = aria2(w, secret.file, 40001, "--interface=" + TUNNEL_IP)
    need("it is withheld", lambda: withheld(w, "bound"))
    tunnel.drop()
    w.stop(client, signal.SIGKILL)
    aria2(w, secret.file, 6881)
    leaked = holds(lambda: is_at(w, secret.hash, HOME_IP), 30, 2)
    say(programs(w))
    if leaked:
        return "a torrent that was shared only in the VPN is published at the home's address"


main(story)
