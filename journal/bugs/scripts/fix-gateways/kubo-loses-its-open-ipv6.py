#!/usr/bin/env python3
"""C20, A14: no VPN. The machine has a stable IPv6 address and a temporary one, and the router opens Kubo's port for the stable one.

The control has no temporary address.
"""
import sys; sys.dont_write_bytecode = True
from home import *


def story(w):
    def temporary():
        if not CONTROL:
            w.sh("ip addr add 2001:db8:100::abcd/64 dev eth0 nodad; ip -6 route replace default via fe80::1 dev eth0 src 2001:db8:100::abcd")
    found(w, six=9, before=temporary)
    w.sh(f"nft insert rule ip6 wall on ip6 daddr {HOME6} tcp dport 4001 accept", w.router.where)
    seen_at(w, HOME6 if CONTROL else "2001:db8:100::abcd")
    kubo = UsersKubo(w, config={"Swarm.DisableNatPortMap": True})
    cid = kubo.add(os.urandom(100))
    need("the file is published", lambda: given(w, cid))
    dial = "import socket, sys; socket.create_connection((sys.argv[1], 4001), 2)"
    in_tcp = lambda: [a.split("/")[2] for a in given(w, cid) if a.endswith("/tcp/4001")]
    answers = lambda ip: w.run(*w.at[2], sys.executable, "-c", dial, ip, check=False).returncode == 0
    need("a member can reach Kubo", lambda: answers(HOME6))
    if not holds(lambda: any(map(answers, in_tcp())), 80, 3):
        return f"Kubo named {HOME6} and is open there, but readers get only {in_tcp()}, where it is not"


main(story)
