"""A founder has its router map a port on two balanced links, and names no such port from within a VPN.

The VPN takes all but the private and reserved ranges, 192.0.2.0/24 among them. The hash that balances the links is
seeded so that this range and the internet go by different routers. The script's namespace plays the routers.
"""

import ipaddress
import socket
import struct
import time

from harness import Setup, run, say
from harness.homes import Homes, ip_batch
from harness.tools import background, holds, sh

HOME_IP = "198.18.100.2"
RESERVED = "10.0.0.0/8", "127.0.0.0/8", "172.16.0.0/12", "192.168.0.0/16", "192.0.2.0/24", "224.0.0.0/3"


def answer_nat_pmp(server):
    while True:
        ask, who = server.recvfrom(1500)
        if ask[:2] == b"\0\0":
            server.sendto(struct.pack(">BBHI", 0, 128, 0, 1000) + socket.inet_aton(HOME_IP), who)
        elif ask[:2] == b"\0\1":
            port, _, lifetime = struct.unpack(">HHI", ask[4:12])
            server.sendto(struct.pack(">BBHIHHI", 0, 129, 0, 1000, port, port, lifetime), who)


def plug(node, device, subnet, maps=True):
    """Gives the node's machine the address .2 on a new link, and the router .1."""
    outer = f"{device}-{node.i}"
    ip_batch([f"link add {outer} type veth peer name {device} netns {node.space.pid}"])
    ip_batch([f"addr add {subnet}.1/24 dev {outer}", f"link set {outer} up"])
    ip_batch([f"addr add {subnet}.2/24 dev {device}", f"link set {device} up"], node.prefix())
    if maps:
        server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        server.bind((subnet + ".1", 5351))
        background(answer_nat_pmp, server)


def balance(node):
    plug(node, "eth1", "192.168.1")
    plug(node, "eth2", "192.168.2")
    ip_batch(["route add default nexthop via 192.168.1.1 nexthop via 192.168.2.1"], node.prefix())
    time.sleep(2)
    for seed in range(1, 64):
        sh(*node.prefix(), "sysctl", "-qw", f"net.ipv4.fib_multipath_hash_seed={seed}")
        if len({sh(*node.prefix(), "ip", "route", "get", a).split()[2] for a in ("192.0.2.1", "192.0.43.1")}) == 2:
            return
    raise Setup("no seed fits")


def enter_vpn(node):
    plug(node, "eth1", "192.168.3")
    plug(node, "tun0", "10.8.0", maps=False)
    left = [ipaddress.ip_network("0.0.0.0/0")]
    for out in map(ipaddress.ip_network, RESERVED):
        left = [part for n in left for part in (n.address_exclude(out) if out.subnet_of(n) else [n])]
    ip_batch(["route add default via 192.168.3.1"] + [f"route add {n} via 10.8.0.1" for n in left], node.prefix())


def main(net, control):
    net.versions, net.flags = lambda i: "", ["--port-mapping", "auto"]
    balanced, hidden = net.new(), net.new()
    balance(balanced)
    enter_vpn(hidden)
    for node in balanced, hidden:
        node.start().ready()
    mapped = holds(lambda: balanced.status()["mapping"]["external"], 15)
    time.sleep(10)
    invitations = [node.command("invite", "--json") for node in (balanced, hidden)]
    say([HOME_IP in out for _, out, _ in invitations], [node.status()["mapping"] for node in (balanced, hidden)])
    if not mapped or HOME_IP not in invitations[0][1]:
        return "on balanced links no port is mapped, or the link lacks it"
    if HOME_IP in invitations[1][1]:
        return "the link names the home's IPv4 address, which the VPN hides"


run(main, kind=Homes)
