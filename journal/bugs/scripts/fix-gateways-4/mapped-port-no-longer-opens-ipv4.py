#!/usr/bin/env python3
"""A community has only IPv6 so far. One member, at a home without any VPN, has IPv4 too, by a port that its router has mapped.
A newcomer with only IPv4 then gets a link from that member.

With --control the member has its public IPv4 address on its own interface.
"""
import sys; sys.dont_write_bytecode = True
from tunnels import *


def story(w):
    w.sh("ip link set lo up")
    w.outside_pid, w.outside = w.namespace()
    w.sh("sysctl -qw net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1 net.ipv6.conf.default.accept_dad=0", w.outside)
    w.run(PROGRAM, "network", "new", "club", "--difficulty", "1")

    def machine(i, four, six):
        pid, at = w.namespace()
        w.sh(f"ip link add m{i} type veth peer name eth0 netns {pid}; ip addr add 198.18.{i}.254/24 dev m{i};"
             f"ip addr add 2001:db8:{i}::fe/64 dev m{i} nodad; ip link set m{i} up", w.outside)
        w.sh("ip link set eth0 up" + f"; ip addr add 198.18.{i}.1/24 dev eth0; ip route add default via 198.18.{i}.254" * four +
             f"; ip addr add 2001:db8:{i}::1/64 dev eth0 nodad; ip -6 route add default via 2001:db8:{i}::fe" * six, at)
        return at

    status = lambda at: json.loads(w.run(*at, PROGRAM, "status", "--json", check=False).stdout)
    common = ["--network", "club.toml", "--mdns=false"]
    for i in range(1, 10):
        at = machine(i, False, True)
        w.start(*at, PROGRAM, "node", "--data", f"member{i}", *common)
        if i == 1:
            common += ["--bootstrap", need("the founder starts", lambda: status(at)["peer"]) + "@[2001:db8:1::1]:7500"]
    if CONTROL:
        home = machine(20, True, True)
    else:
        home, router = (), Router(w, 100, "192.168.1").link("eth0")
        add6(w, router, 100, "eth0")
        w.sh("nft delete table ip6 wall", router.where)
        w.sh("ip route add default via 192.168.1.1; ip -6 route add default via fe80::1 dev eth0")
        maps_ports(w, router)
    w.start(*home, PROGRAM, "node", "--data", "home", *common)
    need("the member serves", lambda: status(home)["role"] == "serving", 120)
    if not CONTROL:
        need("the port is mapped", lambda: HOME_IP in str(status(home)))
    holds(lambda: any("/ip4/" in a for a in status(home)["addresses"]), int(choice("wait", "90")), 1)
    say({k: status(home).get(k) for k in ("role", "addresses", "mapping")})
    invitation = json.loads(w.run(*home, PROGRAM, "invite", "--json").stdout)
    say("the link has", [p.split("@")[1] for p in invitation["peers"]])
    newcomer = machine(21, True, False)
    w.start(*newcomer, PROGRAM, "node", "--data", "newcomer", "--mdns=false", "--network", invitation["link"])
    if not holds(lambda: status(newcomer)["addresses"], 30, 1):
        say(w.run(*newcomer, PROGRAM, "status", check=False).stdout[:500])
        return "the member has no address in IPv4, and the newcomer cannot join by its link"
    say("the newcomer is", status(newcomer)["role"], status(newcomer)["addresses"])


main(story)
