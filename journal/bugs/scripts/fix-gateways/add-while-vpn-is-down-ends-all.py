#!/usr/bin/env python3
"""N6, N3: the node has --interface tun0, and the home has IPv6. A file is added to Kubo while the VPN is down, and it comes back.

The control adds nothing meanwhile.
"""
import sys; sys.dont_write_bytecode = True
from home import *


def story(w):
    def connect():
        w.tunnel = vpn(w).take_all()
    found(w, six=9, flags=("--interface", "tun0"), before=connect)
    kubo = UsersKubo(w, config={"Swarm.DisableNatPortMap": True})
    cid = kubo.add(os.urandom(100))
    need("the file is published", lambda: is_at(w, cid, EXIT_IP))
    kubo.settle()
    w.tunnel.drop()
    time.sleep(2)
    if not CONTROL:
        kubo.add(os.urandom(100))
    time.sleep(5)
    w.tunnel.link("tun0").take_all()
    time.sleep(45)
    if not holds(lambda: is_at(w, cid, EXIT_IP), 75, 3):
        say(programs(w))
        return "two minutes after the VPN is back, the file that was saved earlier has these addresses: %s" % w.addresses(cid)


main(story)
