#!/usr/bin/env python3
"""M3, N3: in a VPN, an attached Kubo asks who has a CID. The VPN drops, Kubo is restarted and is withheld. It then looks for another
CID, which nobody has. In the control it does not look. A plain listener stands for the first CID's provider, and notes who connects."""
import sys; sys.dont_write_bytecode = True
from home import *

LISTENER = """
import socket
s = socket.create_server(("", 4001))
while True:
    c, a = s.accept()
    print(a[0], c.recv(20), flush=True)
    c.close()
"""


def story(w):
    found(w)
    listener, secret = w.start(*w.at[3], sys.executable, "-c", LISTENER), random_cid()
    need("a member provides", lambda: w.member(3, "provide", secret, "--address", "/ip4/198.18.3.1/tcp/4001").returncode == 0)
    tunnel = vpn(w).take_all()
    seen_at(w, EXIT_IP)
    kubo = UsersKubo(w, config={"Swarm.DisableNatPortMap": True})
    own = kubo.add(os.urandom(100))
    need("Kubo is published in the VPN", lambda: is_at(w, own, EXIT_IP), 100)
    need("Kubo finds the provider", lambda: kubo.run("routing", "findprovs", secret))
    time.sleep(3)
    w.stop(kubo.process)
    tunnel.drop()
    seen_at(w, HOME_IP)
    kubo.start()
    need("Kubo is withheld", lambda: withheld(w, "left-vpn"))
    if not CONTROL:
        kubo.run("routing", "findprovs", random_cid())
    leaked = holds(lambda: HOME_IP in open(listener.log).read(), 25)
    say([(p["name"], p["standing"], p.get("code")) for p in programs(w)], "the provider has seen:", open(listener.log).read().splitlines())
    if leaked:
        return "the node has a withheld Kubo dial, from the home's address, the provider of a CID that it sought only in the VPN"


main(story)
