#!/usr/bin/env python3
"""N1, N3: Kubo has shared a file at home, with the machine's stable IPv6 address. The whole machine enters a VPN.

In the control the machine has only one IPv6 address. With --lasting, Kubo never names the tunnel's addresses."""
import sys; sys.dont_write_bytecode = True
from home import *


def story(w):
    found(w, six=9) if CONTROL else desktop(w)
    unsaid = ["/ip4/10.0.0.0/ipcidr/8", "/ip6/2001:db8:200::/ipcidr/48"] * ("--lasting" in sys.argv)
    kubo = UsersKubo(w, config={"Swarm.DisableNatPortMap": True, "Addresses.NoAnnounce": unsaid})
    cid = kubo.add(os.urandom(100))
    need("the file is published", lambda: is_at(w, cid, HOME_IP))
    kubo.settle()
    full_vpn(w)
    last, leaks, end = None, [], time.time() + (135 if unsaid else 75)
    while time.time() < end:
        record = w.record(cid) or {}
        now = record.get("seq"), sorted({a.split("/")[2] for a in record.get("addresses", [])}), [(p["standing"], p["keys"]) for p in programs(w)]
        if now != last:
            say(*now)
        if EXIT_IP in now[1] and HOME6 in now[1]:
            leaks.append(time.time())
        last = now
        time.sleep(0.3)
    if leaks:
        return f"for {leaks[-1] - leaks[0]:.0f} s, readers get one record with both the VPN's address and the home's"


main(story)
