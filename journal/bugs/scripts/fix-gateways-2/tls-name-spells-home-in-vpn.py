#!/usr/bin/env python3
"""N2, N3: the whole machine is in a VPN, and Kubo names an AutoTLS address, which spells out the IP address of the home. It adds a file
while the VPN is down, and is stopped. The VPN comes back. In the control the file is added before the VPN drops."""
import sys; sys.dont_write_bytecode = True
from home import *

SPELLED = HOME_IP.replace(".", "-")


def story(w):
    found(w)
    tunnel = vpn(w).take_all()
    seen_at(w, EXIT_IP)
    kubo = UsersKubo(w, config={"Swarm.DisableNatPortMap": True, "AutoTLS.Enabled": False,
                                "Addresses.AppendAnnounce": [f"/dns4/{SPELLED}.k51.libp2p.direct/tcp/4001/tls/ws"]})
    first = cid = kubo.add(os.urandom(100))
    need("a file is published in the VPN", lambda: is_at(w, first, EXIT_IP))
    need("it lacks the name", lambda: SPELLED not in str(w.addresses(first)) or "--old" in sys.argv, 1)
    tunnel.drop()
    need("Kubo is withheld", lambda: withheld(w, "left-vpn"))
    if not CONTROL:
        before = sum(p["keys"] for p in programs(w))
        cid = kubo.add(os.urandom(100))
        need("the node has the lease", lambda: sum(p["keys"] for p in programs(w)) > before)
        time.sleep(2)
    w.stop(kubo.process, signal.SIGKILL)
    tunnel.link("tun0").take_all()
    need("the file is published in the VPN", lambda: is_at(w, cid, EXIT_IP), 120)
    say([a.split("/p2p/")[0] for a in w.addresses(cid) if "cert" not in a])
    if SPELLED in str(w.addresses(cid)):
        return "a record that has only ever been published in the VPN has the home's address in a name"


main(story)
