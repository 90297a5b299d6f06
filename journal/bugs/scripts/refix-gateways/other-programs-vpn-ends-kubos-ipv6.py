#!/usr/bin/env python3
"""C20, A14: Kubo is in no VPN, and is open at the machine's stable IPv6 address. A BitTorrent client was once bound to a VPN.

In the control that client was not bound."""
import sys; sys.dont_write_bytecode = True
from home import *


def story(w):
    desktop(w)
    w.sh(f"nft insert rule ip6 wall on ip6 daddr {HOME6} tcp dport 4001 accept", w.router.where)
    kubo = UsersKubo(w, config={"Swarm.DisableNatPortMap": True})
    cid = kubo.add(os.urandom(100))
    dial = "import socket, sys; socket.create_connection((sys.argv[1], 4001), 2)"
    in_tcp = lambda: [a.split("/")[2] for a in given(w, cid) if a.endswith("/tcp/4001")]
    answers = lambda ip: w.run(*w.at[2], sys.executable, "-c", dial, ip, check=False).returncode == 0
    need("a reader can reach Kubo", lambda: any(map(answers, in_tcp())))
    tunnel = vpn(w)
    client = aria2(w, Torrent(w, "film", TRACKER).file, 40001, *["--interface=" + TUNNEL_IP] * (not CONTROL))
    need("the client has announced", lambda: any("aria2" in p["name"] for p in programs(w)))
    w.stop(client, signal.SIGKILL)
    tunnel.drop()
    time.sleep(75)
    if not holds(lambda: any(map(answers, in_tcp())), 30, 3):
        need("Kubo is still open", lambda: answers(HOME6))
        return f"Kubo is open at {HOME6}, but readers now get only {in_tcp()}, where it is not"


main(story)
