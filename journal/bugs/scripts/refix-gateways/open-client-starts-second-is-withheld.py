#!/usr/bin/env python3
"""N1, A2: an open client is published. It is killed, a namesake starts bound to a VPN, and the open one starts again beside it.

In the control the open one starts first."""
import sys; sys.dont_write_bytecode = True
from home import *


def story(w):
    found(w)
    harmless, secret = Torrent(w, "harmless", TRACKER), Torrent(w, "secret", TRACKER)
    client = aria2(w, harmless.file, 6881)
    need("it is published", lambda: is_at(w, harmless.hash, HOME_IP))
    w.stop(client, signal.SIGKILL)
    vpn(w)
    if CONTROL:
        aria2(w, harmless.file, 6881)
        time.sleep(5)
    aria2(w, secret.file, 40001, "--interface=" + TUNNEL_IP)
    need("the other is withheld", lambda: withheld(w, "bound"))
    if not CONTROL:
        aria2(w, harmless.file, 6881)
    time.sleep(10)
    if not holds(lambda: is_at(w, harmless.hash, HOME_IP), 65, 3):
        say(programs(w))
        return "the open client's saved torrent is withdrawn, although both run side by side at different ports"


main(story)
