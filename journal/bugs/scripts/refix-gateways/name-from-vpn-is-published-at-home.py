#!/usr/bin/env python3
"""N3: a Kubo has shared a file openly. It is restarted bound to a VPN, and publishes a name. The VPN drops, and it is restarted unbound.

In the control it also adds a file in the VPN."""
import sys; sys.dont_write_bytecode = True
from home import *


def story(w):
    found(w)
    at = lambda ip: [f"/ip4/{ip}/tcp/4001", f"/ip4/{ip}/udp/4001/quic-v1"]
    kubo = UsersKubo(w, config={"Addresses.Swarm": at("0.0.0.0"), "Swarm.DisableNatPortMap": True, "Discovery.MDNS.Enabled": False})
    cid = kubo.add(os.urandom(100))
    need("the file is published", lambda: is_at(w, cid, HOME_IP))
    kubo.settle()

    def restart(ip):
        w.stop(kubo.process)
        kubo.run("config", "--json", "Addresses.Swarm", json.dumps(at(ip)))
        kubo.start()

    tunnel = vpn(w)
    restart(TUNNEL_IP)
    name = kubo.run("key", "gen", "secret")
    if CONTROL:
        kubo.add(os.urandom(100))
        need("the file is withheld", lambda: withheld(w, "bound"))
    kubo.run("name", "publish", "--key", "secret", cid, check=False)
    need("the name is withheld", lambda: withheld(w, "bound") and not has_name(w, name))
    say(programs(w))
    tunnel.drop()
    restart("0.0.0.0")
    kubo.run("name", "publish", "--key", "secret", cid, check=False)
    leaked = holds(lambda: has_name(w, name), 25, 2)
    say(programs(w))
    if leaked:
        return "the home's node publishes the name of a Kubo that it has seen in a VPN, with no confirmation"


main(story)
