#!/usr/bin/env python3
"""N1, N4: the node runs as a user of its own, and Kubo is set up by hand. The user confirms a name from "ipfs key gen", as the changelog
says. Kubo is then bound to a VPN, and points the name at a new file. The control uses the name that is the ID of Kubo."""
import sys; sys.dont_write_bytecode = True
from home import *


def story(w):
    found(w, uid=SERVICE)
    kubo = UsersKubo(w, user(DESKTOP), config={"Swarm.DisableNatPortMap": True, "Discovery.MDNS.Enabled": False}, start=False)
    need("Kubo keeps its settings and is not attached", lambda: web(API + "/v1/kubo", method="DELETE")[0] < 300, 1)
    kubo.start()
    key = "self" if CONTROL else "site"
    kubo.run("key", "gen", "site")
    cid = kubo.add(os.urandom(100))
    need("the file is published", lambda: is_at(w, cid, HOME_IP))
    name = kubo.run("name", "publish", "--quieter", "--ttl", "1s", "--key", key, cid)
    for p in withheld(w, "relayed"):
        say(w.run(PROGRAM, "confirm", p["name"], HOME_IP).stdout)
    need("the name resolves", lambda: has_name(w, name))
    w.stop(kubo.process)
    vpn(w)
    kubo.run("config", "--json", "Addresses.Swarm", json.dumps([f"/ip4/{TUNNEL_IP}/tcp/4001"]))
    kubo.start()
    secret = kubo.add(os.urandom(100))
    need("Kubo is withheld", lambda: withheld(w, "bound"))
    kubo.run("name", "publish", "--key", key, secret, check=False)
    leaked = holds(lambda: secret.encode() in settled(w, "/routing/v1/ipns/" + name, accept=IPNS, reader=3), 40, 3)
    say([(p["name"], p["standing"], p.get("code"), p["keys"]) for p in programs(w)])
    if leaked:
        return "the node publishes from home the CID of a file that Kubo has added in its VPN, while it shows that Kubo as bound to it"


main(story)
