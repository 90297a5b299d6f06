#!/usr/bin/env python3
"""N2, N3: the whole machine is in a VPN that carries IPv4, forwards the node's port, and shuts off IPv6.

The machine still has its home's IPv6 address, and the community has only IPv4. With --control the machine has no such address.
--wall drops IPv6 in the firewall, and --unreachable by a route. Otherwise it is routed into the tunnel, which carries it only with --both.
With --closed the VPN forwards no port, and with --interface the node is bound to the tunnel.
"""
import sys; sys.dont_write_bytecode = True
from home import *


def story(w):
    def enter():
        if not CONTROL:
            add6(w, w.router, 100, "eth0")
            w.sh("ip -6 route add default via fe80::1 dev eth0")
        tunnel = vpn(w).take_all()
        if "--closed" not in sys.argv:
            w.sh("nft 'add chain ip nat pre { type nat hook prerouting priority -100; };"
                 f"add rule ip nat pre iifname wan udp dport 7500 dnat to {TUNNEL_IP}'", tunnel.where)
        if "--wall" in sys.argv:
            w.sh("nft 'add table ip6 wall; add chain ip6 wall out { type filter hook output priority 0; };"
                 "add rule ip6 wall out oifname != lo drop'")
        elif "--both" in sys.argv:
            add6(w, tunnel, 200, "tun0")
            w.sh("ip -6 route add 2000::/3 via fe80::1 dev tun0 src 2001:db8:200::2")
        else:
            w.sh("ip -6 route add " + ("unreachable 2000::/3" if "--unreachable" in sys.argv else "2000::/3 dev tun0"))

    found(w, before=enter, flags=["--interface", "tun0"] * ("--interface" in sys.argv))
    seed, client = Torrent(w, "seed", TRACKER), Transmission(w)
    client.add(seed)
    where = lambda: w.member(2, "peer", w.me).stdout
    wrong, last = set(), None
    for _ in range(20):
        time.sleep(3)
        now = (w.status()["role"], where().split("until")[0].split()[1:], w.addresses(seed.hash), [(p["standing"], p.get("code")) for p in programs(w)])
        if now != last:
            say(*now)
        last = now
        if HOME6 in str(now):
            wrong.add("another member is given the home's IPv6 address, from which nothing was ever sent")
    shared = os.urandom(32).hex()  # These are the addresses that the page makes of a port.
    w.run(PROGRAM, "provide", shared, "--address", "/ip4/0.0.0.0/tcp/6881", "--address", "/ip6/::/tcp/6881")
    if is_at(w, shared, HOME6):
        wrong.add("a file that is shared by hand has the home's address too")
    if not is_at(w, seed.hash, EXIT_IP):
        wrong.add("the seed is not found")
        say([t["lastAnnounceResult"] for x in client.get("trackerStats") for t in x["trackerStats"]], w.cli("status").stdout[:600])
    return "; ".join(sorted(wrong))


main(story)
