#!/usr/bin/env python3
"""N1, E10: the node runs as a user of its own. The desktop's user has an open Kubo, and one bound to a VPN, which publishes a name.

In the control the hidden Kubo first provides a file.
"""
import sys; sys.dont_write_bytecode = True
from home import *


def story(w):
    found(w, uid=SERVICE)
    vpn(w)
    plain = UsersKubo(w, user(DESKTOP), config={"Swarm.DisableNatPortMap": True})
    cid = plain.add(os.urandom(100))
    need("the open Kubo is published", lambda: is_at(w, cid, HOME_IP))
    hidden = UsersKubo(w, user(DESKTOP), "hidden", start=False, config={
        "Addresses.Swarm": [f"/ip4/{TUNNEL_IP}/tcp/4002"], "Addresses.API": "/ip4/127.0.0.1/tcp/5002",
        "Swarm.DisableNatPortMap": True, "Discovery.MDNS.Enabled": False})
    secret = hidden.add(os.urandom(100))
    hidden.start()
    if CONTROL:
        hidden.add(os.urandom(100))
        need("its file is withheld", lambda: withheld(w, "bound"))
    name = hidden.run("name", "publish", "--quieter", secret)
    leaked = holds(lambda: has_name(w, name), 20, 2)
    say(programs(w))
    if leaked:
        time.sleep(90)
        return "the home's node publishes the name of the Kubo in the VPN; 90 s later it is " + ("still there" if has_name(w, name) else "withdrawn")


main(story)
