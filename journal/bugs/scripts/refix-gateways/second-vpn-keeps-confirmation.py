#!/usr/bin/env python3
"""N3: a client is bound to a VPN, then unbound and confirmed, and then bound again with another torrent. The VPN drops, and it is started unbound.

In the control the second stay in the VPN has another port."""
import sys; sys.dont_write_bytecode = True
from home import *


def story(w):
    found(w)
    first, harmless, secret = (Torrent(w, name, TRACKER) for name in ("first", "harmless", "secret"))
    tunnel = vpn(w)
    client = aria2(w, first.file, 40001, "--interface=" + TUNNEL_IP)
    need("it is withheld", lambda: withheld(w, "bound"))
    w.stop(client, signal.SIGKILL)
    client = aria2(w, harmless.file, 6881)
    need("it has announced", lambda: len(programs(w)) == 2)
    w.run(PROGRAM, "confirm", "aria2", HOME_IP)
    need("it is published", lambda: is_at(w, harmless.hash, HOME_IP))
    w.stop(client, signal.SIGKILL)
    client = aria2(w, secret.file, 40002 if CONTROL else 40001, "--interface=" + TUNNEL_IP)
    need("it has announced again", lambda: sum(p["keys"] for p in programs(w)) == 3)
    time.sleep(3)
    tunnel.drop()
    w.stop(client, signal.SIGKILL)
    aria2(w, secret.file, 6881)
    leaked = holds(lambda: is_at(w, secret.hash, HOME_IP), 30, 2)
    say(programs(w))
    if leaked:
        return "a torrent that was shared only in the VPN is published at the home's address"


main(story)
