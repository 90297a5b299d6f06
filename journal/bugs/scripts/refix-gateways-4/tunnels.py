"""What the scripts in this folder add to home.py: a router that maps ports, and VPNs that are routed in several ways."""
import sys; sys.dont_write_bytecode = True
from home import *

NAT_PMP = """
import socket, struct, subprocess, sys
s = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
s.bind(("192.168.1.1", 5351))
mapped = set()
while True:
    ask, who = s.recvfrom(1500)
    if ask[:2] == b"\\0\\0":
        s.sendto(struct.pack(">BBHI", 0, 128, 0, 1000) + socket.inet_aton(sys.argv[1]), who)
    elif ask[:2] == b"\\0\\1":
        port, _, life = struct.unpack(">HHI", ask[4:12])
        if port not in mapped:
            mapped.add(port)
            subprocess.run(["nft", "add chain ip nat pre { type nat hook prerouting priority -100; };"
                            f"add rule ip nat pre iifname wan udp dport {port} dnat to {who[0]}"])
        s.sendto(struct.pack(">BBHIHHI", 0, 129, 0, 1000, port, port, life), who)
"""


def maps_ports(w, router):
    """Has the home's router answer NAT-PMP, and forward what it is asked to."""
    w.start(*router.where, sys.executable, "-c", NAT_PMP, router.ip)
    time.sleep(0.5)


def route_into(w, tunnel, how):
    """Sends IPv4 into the tunnel. "halves" is OpenVPN's way, "rules" is wg-quick's, "ranges" lists all but the
    reserved ranges, and "virtual" has the VPN's address on the home's own interface, as IPsec does."""
    if how == "halves":
        tunnel.take_all()
    elif how == "rules":
        w.sh("ip route add default via 10.8.0.1 table 51820; ip rule add not fwmark 51820 table 51820;"
             "ip rule add table main suppress_prefixlength 0")
    elif how == "throw":
        w.sh("ip route add default via 10.8.0.1 table 52; ip rule add table 52; ip route add throw 192.168.1.0/24 table 52")
    elif how == "ranges":
        import ipaddress
        left = [ipaddress.ip_network("0.0.0.0/0")]
        for out in map(ipaddress.ip_network, ["10.0.0.0/8", "127.0.0.0/8", "172.16.0.0/12", "192.168.0.0/16", "192.0.2.0/24", "224.0.0.0/3"]):
            left = [p for n in left for p in (n.address_exclude(out) if out.subnet_of(n) else [n])]
        w.sh(";".join(f"ip route add {n} via 10.8.0.1" for n in left))
    elif how == "virtual":
        # The packets leave by eth0 for the home's router, which hands them to the VPN's exit in place of a cipher.
        w.sh(f"ip addr flush dev tun0; ip link set tun0 netns {w.router.pid}; ip addr add 10.8.0.2/32 dev eth0;"
             "ip route add default via 192.168.1.1 dev eth0 src 10.8.0.2 table 220; ip rule add table 220")
        w.sh("ip addr add 10.8.0.3/24 dev tun0; ip link set tun0 up; ip route add 10.8.0.2 via 192.168.1.2;"
             "ip route add default via 10.8.0.1 table 220; ip rule add from 10.8.0.2 table 220", w.router.where)
        w.sh("ip route add 10.8.0.2 via 10.8.0.3", tunnel.where)


def choice(name, default):
    return next((a.split("=", 1)[1] for a in sys.argv if a.startswith(f"--{name}=")), default)
