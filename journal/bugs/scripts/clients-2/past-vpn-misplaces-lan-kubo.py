#!/usr/bin/env python3
"""C20, A14: a Kubo on another machine of the LAN has an IPv6 address of its own. The node's machine was once in a VPN, while aria2 ran
there, and has left it. In the control there has been no VPN. With --interface there is none either, and the node is bound to eth0."""
import sys; sys.dont_write_bytecode = True
from home import *

NAS, TOKEN = "2001:db8:100::50", "0123456789abcdef" * 2
BOUND = "--interface" in sys.argv


def story(w):
    def lan():
        open(w.path("token"), "w").write(TOKEN)
        os.chmod(w.path("token"), 0o600)
        pid, w.nas = w.namespace()
        w.sh("ip link add sw0 type bridge; ip addr flush lan; ip link set lan master sw0; ip link set sw0 up; ip addr add 192.168.1.1/24 dev sw0;"
             "ip addr add 2001:db8:100::1/48 dev sw0 nodad; ip addr add fe80::1/64 dev sw0 nodad;"
             f"ip link add nas type veth peer name eth0 netns {pid}; ip link set nas master sw0 up", w.router.where)
        w.sh(f"ip link set eth0 up; ip addr add 192.168.1.50/24 dev eth0; ip addr add {NAS}/64 dev eth0 nodad;"
             "ip route add default via 192.168.1.1; ip -6 route add default via fe80::1 dev eth0", w.nas)

    found(w, six=9, before=lan, flags=["--api", "0.0.0.0:7400", "--token-file", "token"] + ["--interface", "eth0"] * (BOUND and not CONTROL))
    seen_at(w, HOME6)
    torrent = Torrent(w, "film", TRACKER)
    aria2(w, torrent.file, 6881)
    need("aria2 is published", lambda: is_at(w, torrent.hash, HOME6))
    if not CONTROL and not BOUND:
        tunnel = full_vpn(w)
        need("aria2 is published in the VPN", lambda: is_at(w, torrent.hash, EXIT_IP), 120)
        tunnel.drop()
        seen_at(w, HOME_IP)
        seen_at(w, HOME6)
    kubo = UsersKubo(w, start=False, config={"Swarm.DisableNatPortMap": True})  # That is for its settings, which the guide says to copy.
    web(API + "/v1/kubo", method="DELETE")
    kubo.run("config", "--json", "Routing.Routers", kubo.run("config", "Routing.Routers").replace("127.0.0.1", f"kubo:{TOKEN}@192.168.1.2"))
    kubo.where = w.nas
    kubo.start()
    cid = kubo.add(os.urandom(100))
    need("Kubo waits to be confirmed", lambda: withheld(w, "elsewhere"), 90)
    need("it is confirmed", lambda: w.cli("confirm", "kubo", HOME_IP, HOME6).returncode == 0)
    addresses = need("the file is published", lambda: [a for a in given(w, cid) if "cert" not in a])
    dial = lambda ip: w.run(*w.nas, sys.executable, "-c", f"import socket; socket.create_connection(('{ip}', 4001), 3)", check=False).returncode == 0
    say("readers are given", addresses, "and port 4001 answers:", {ip: dial(ip) for ip in (NAS, HOME6)})
    if not any(NAS in a for a in addresses):
        return "Kubo's address has been replaced by that of the node's machine, where it does not listen"


main(story)
