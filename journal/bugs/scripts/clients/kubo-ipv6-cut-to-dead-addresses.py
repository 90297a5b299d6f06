#!/usr/bin/env python3
"""C20: a machine with a week's temporary IPv6 addresses gets a new prefix, and Kubo's records should follow.

In the control it has one address.
"""
import sys; sys.dont_write_bytecode = True
from home import *


def story(w):
    def age():
        for n in range(0 if CONTROL else 6):
            w.sh(f"ip addr add 2001:db8:100::{n + 1}:1/64 dev eth0 nodad preferred_lft 0")
        w.sh(f"ip addr del {HOME6}/64 dev eth0; ip addr add 2001:db8:100::f:1/64 dev eth0 nodad")

    found(w, six=9, before=age)
    seen_at(w, "2001:db8:100::f:1")
    kubo = UsersKubo(w)
    cid = kubo.add(os.urandom(100))
    short = lambda: [a.split("/p2p/")[0] for a in given(w, cid)]
    say(need("the file is published", short, 120, 2))
    kubo.settle()
    w.sh("ip -6 addr flush dev eth0 scope global; ip addr add 2001:db8:100:1::2/64 dev eth0 nodad")
    seen_at(w, "2001:db8:100:1::2", 150)
    if not holds(lambda: "/ip6/2001:db8:100:1::2/udp/4001/quic-v1" in short(), 65, 5):
        return f"65 s after the node has noticed its new IPv6 address, readers get {short()}"


main(story)
