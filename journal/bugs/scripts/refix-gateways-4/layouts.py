#!/usr/bin/env python3
"""A lone founder without a VPN, with default settings, at a home whose routers map ports and which has IPv6.
Its link should name a mapped port and the IPv6 address. --how names the machine's layout, and --control makes it plain.
"""
import sys; sys.dont_write_bytecode = True
from tunnels import *

HOW = "plain" if CONTROL else choice("how", "plain")


def story(w):
    w.sh("ip link set lo up")
    w.outside_pid, w.outside = w.namespace()
    router = Router(w, 100, "192.168.1").link("eth0")
    add6(w, router, 100, "eth0")
    w.sh("ip route add default via 192.168.1.1 metric 100; ip -6 route add default via fe80::1 dev eth0")
    maps_ports(w, router)
    if HOW in ("two", "equal", "balanced"):
        second = Router(w, 101, "192.168.2").link("wlan0")
        w.start(*second.where, sys.executable, "-c", NAT_PMP.replace("192.168.1.1", "192.168.2.1"), second.ip)
    w.sh({
        "plain": "true",
        "docker": "ip link add docker0 type bridge; ip addr add 172.17.0.1/16 dev docker0; ip link set docker0 up",
        "two": "ip route add default via 192.168.2.1 metric 600",
        "equal": "ip route append default via 192.168.2.1 metric 100",
        "balanced": "ip route add default nexthop via 192.168.1.1 nexthop via 192.168.2.1",
        "same-lan": "ip link add wlan0 link eth0 type macvlan; ip addr add 192.168.1.3/24 dev wlan0 metric 600; ip link set wlan0 up;"
                    "ip route add default via 192.168.1.1 dev wlan0 metric 600",
        "alias": "ip addr add 192.168.1.50/32 dev eth0",
        "mesh": "ip link add ts0 type bridge; ip addr add 10.77.0.2/32 dev ts0; ip link set ts0 up; ip route add 10.77.0.0/16 dev ts0",
        **{name: "ip -4 addr flush dev eth0; ip addr add 192.168.1.2/32 dev eth0; ip route add 192.168.1.1 dev eth0;"
                 "ip route add default via 192.168.1.1" + more for name, more in
           {"cloud": "", "cloud-alias": "; ip addr add 192.168.1.50/32 dev eth0", "cloud-linklocal": "; ip addr add 169.254.7.7/16 dev eth0 scope link"}.items()},
    }[HOW])
    if choice("seed", ""):
        w.sh("sysctl -qw net.ipv4.fib_multipath_hash_seed=" + choice("seed", ""))
    time.sleep(0.5)
    say([w.sh("ip route get " + a).split("\n")[0] for a in ("192.0.2.1", "192.0.43.1")])
    w.run(PROGRAM, "network", "new", "club", "--difficulty", "1")
    w.start(PROGRAM, "node", "--data", "home", "--network", "club.toml", "--mdns=false")
    need("the node is healthy", lambda: web(API + "/healthz")[0] == 200)
    time.sleep(8)
    r = w.cli("invite", "--json")
    peers = [p.split("@")[1] for p in json.loads(r.stdout)["peers"]] if r.returncode == 0 else r.stderr
    say(w.status().get("mapping"), peers)
    if "198.18.10" not in str(peers) or HOME6 not in str(peers):
        return "the link lacks the mapped port or the IPv6 address"


main(story)
