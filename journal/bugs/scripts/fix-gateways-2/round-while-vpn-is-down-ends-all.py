#!/usr/bin/env python3
"""N3, C20: the whole machine is in a VPN, on a line with IPv6. Kubo is set up by hand, and makes a round while the VPN is down.
The VPN comes back. The control has no round. With --attached Kubo is attached, and adds a file as soon as the VPN is back."""
import sys; sys.dont_write_bytecode = True
from home import *

ATTACHED = "--attached" in sys.argv


def story(w):
    desktop(w)
    full_vpn(w)
    routes = lambda verb: w.sh(f"ip route {verb} 0.0.0.0/1 via 10.8.0.1; ip route {verb} 128.0.0.0/1 via 10.8.0.1;"
                               f"ip -6 route {verb} 2000::/3 via fe80::1 dev tun0 src 2001:db8:200::2")
    if ATTACHED:
        kubo = UsersKubo(w, config={"Swarm.DisableNatPortMap": True})
    else:
        kubo = Kubo(w, config={"Addresses.Swarm": ["/ip4/0.0.0.0/tcp/4001", "/ip6/::/tcp/4001"]})
    cid = kubo.add(os.urandom(100))
    need("the file is published in the VPN", lambda: is_at(w, cid, EXIT_IP), 120)
    kubo.settle()
    routes("delete")
    need("Kubo is withheld", lambda: withheld(w, "left-vpn"))
    if not CONTROL:
        kubo.run("routing", "reprovide", check=False)
    time.sleep(3)
    routes("add")
    if ATTACHED:
        time.sleep(2)
        kubo.add(os.urandom(100))
    time.sleep(10)
    if not holds(lambda: all(p["standing"] == "published" for p in programs(w)) and is_at(w, cid, EXIT_IP), 90, 3):
        say(w.status()["addresses"], programs(w))
        if not w.addresses(cid):
            return "100 s after the VPN has come back, the file that was saved in it is still withdrawn"


main(story)
