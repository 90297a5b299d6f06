#!/usr/bin/env python3
"""A lone founder without a VPN balances its default route over two routers, which both map ports.

The hash's seed is set, in the script's own namespace, so that 192.0.2.1 and 192.0.43.1 go by different routers, as
about half of all seeds have it. With --control they go by the same one.
"""
import sys; sys.dont_write_bytecode = True
from tunnels import *


def story(w):
    w.sh("ip link set lo up")
    w.outside_pid, w.outside = w.namespace()
    for number, inside, device in ((100, "192.168.1", "eth0"), (101, "192.168.2", "eth1")):
        router = Router(w, number, inside).link(device)
        w.start(*router.where, sys.executable, "-c", NAT_PMP.replace("192.168.1", inside), router.ip)
    w.sh("ip route add default nexthop via 192.168.1.1 nexthop via 192.168.2.1")
    time.sleep(2)
    for seed in range(1, 64):
        w.sh(f"sysctl -qw net.ipv4.fib_multipath_hash_seed={seed}")
        gateways = {w.sh("ip route get " + a).split()[2] for a in ("192.0.2.1", "192.0.43.1")}
        if (len(gateways) == 1) == CONTROL:
            break
    else:
        raise SetUp("no seed fits")
    w.run(PROGRAM, "network", "new", "club", "--difficulty", "1")
    w.start(PROGRAM, "node", "--data", "home", "--network", "club.toml", "--mdns=false")
    need("the node is healthy", lambda: web(API + "/healthz")[0] == 200)
    mapped = holds(lambda: w.status()["mapping"]["external"], 15)
    r = w.cli("invite", "--json")
    say(w.status().get("mapping"), r.returncode, r.stderr or [p.split("@")[1] for p in json.loads(r.stdout)["peers"]])
    if not mapped:
        return "no port is mapped"


main(story)
