#!/usr/bin/env python3
"""N1, E10: Kubo is confined to a VPN in a namespace of its own, and its calls reach the node through a forwarder.

The node runs as a user of its own, as Debian's service does. In the control it runs as Kubo's user.
"""
import sys; sys.dont_write_bytecode = True
from home import *


def story(w):
    found(w, uid=DESKTOP if CONTROL else SERVICE)
    pid, hidden = w.namespace()
    vpn(w)
    w.sh(f"ip link set tun0 netns {pid}")
    w.sh(f"ip addr add {TUNNEL_IP}/24 dev tun0; ip link set tun0 up; ip route add default via 10.8.0.1", hidden)
    w.start(*user(DESKTOP), "socat", "UNIX-LISTEN:node.sock,fork", "TCP:127.0.0.1:7400")
    w.start(*hidden, *user(DESKTOP), "socat", "TCP-LISTEN:7400,bind=127.0.0.1,fork", "UNIX:node.sock")
    # Any other program of that user which has a port open, such as Syncthing or KDE Connect.
    w.start(*user(DESKTOP), "socat", "TCP-LISTEN:22000,fork", "/dev/null")
    time.sleep(2)
    # The VPN forwards a port, which Kubo names.
    kubo = UsersKubo(w, (*hidden, *user(DESKTOP)), config={"Addresses.Announce": [f"/ip4/{EXIT_IP}/tcp/4001"]})
    cid = kubo.add(os.urandom(100))
    need("Kubo is judged", lambda: [p for p in programs(w) if p["standing"] != "checking"], 120)
    say(w.cli("confirm").stdout)
    if holds(lambda: w.record(cid), 60, 3):
        say(w.member(2, "find", cid).stdout, w.member(2, "peer", w.me).stdout)
        return f"the file of a Kubo that goes out only by {EXIT_IP} is published by a node that any member finds at {HOME_IP}"


main(story)
