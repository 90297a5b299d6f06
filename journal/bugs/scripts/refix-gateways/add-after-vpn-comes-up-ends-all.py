#!/usr/bin/env python3
"""N2, C20: Kubo has shared a file at home. The whole machine enters a VPN, and another file is added. The control adds none.

With --prefix nothing is added, but the home's IPv6 prefix has changed before the VPN comes up."""
import sys; sys.dont_write_bytecode = True
from home import *


def story(w):
    desktop(w)
    kubo = UsersKubo(w, config={"Swarm.DisableNatPortMap": True})
    cid = kubo.add(os.urandom(100))
    need("the file is published", lambda: is_at(w, cid, HOME_IP))
    kubo.settle()
    prefix = "--prefix" in sys.argv
    if prefix and not CONTROL:
        w.sh(f"ip addr add 2001:db8:100:1::2/64 dev eth0 nodad; ip -6 route replace default via fe80::1 dev eth0;"
             f"ip addr del {HOME6}/64 dev eth0; ip addr del {TEMPORARY}/64 dev eth0")
    full_vpn(w)
    if not prefix and not CONTROL:
        time.sleep(2)
        kubo.add(os.urandom(100))
    seen_at(w, EXIT_IP)
    seen_at(w, "2001:db8:200::2")
    if not holds(lambda: is_at(w, cid, EXIT_IP), 95, 3):
        say(programs(w))
        return f"95 s after the whole machine entered the VPN, the saved file has the addresses {w.addresses(cid)}"
    say(w.addresses(cid))


main(story)
