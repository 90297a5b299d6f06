#!/usr/bin/env python3
"""A14, C20: an open Kubo runs beside one that is bound to a VPN. The node is upgraded from the program in $OLD.

The control has no second Kubo."""
import sys; sys.dont_write_bytecode = True
from home import *


def story(w):
    found(w)
    w.stop(w.node)
    shutil.rmtree(w.path("home"))
    w.node = w.start(os.path.abspath(os.environ["OLD"]), "node", "--data", "home", *w.common)
    need("the earlier release saves", lambda: w.cli("provide", "00" * 20).returncode == 0, 120, 1)
    w.me = w.status()["peer"]
    vpn(w)
    cid = UsersKubo(w, config={"Swarm.DisableNatPortMap": True}).add(os.urandom(100))
    if not CONTROL:
        UsersKubo(w, name="hidden", config={"Addresses.Swarm": [f"/ip4/{TUNNEL_IP}/tcp/4002"], "Addresses.API": "/ip4/127.0.0.1/tcp/5002",
                                            "Swarm.DisableNatPortMap": True, "Discovery.MDNS.Enabled": False}).add(os.urandom(100))
        need("the other is withheld", lambda: withheld(w, "bound"))
    time.sleep(5)
    need("it is published", lambda: is_at(w, cid, HOME_IP))
    w.stop(w.node)
    w.start_node()
    time.sleep(15)
    if not holds(lambda: is_at(w, cid, HOME_IP), 80, 3):
        say(programs(w))
        return "the upgrade has withdrawn the open Kubo's saved file"


main(story)
