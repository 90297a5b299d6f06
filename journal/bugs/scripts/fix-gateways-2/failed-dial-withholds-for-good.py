#!/usr/bin/env python3
"""N2: there is no VPN, and the address never changes. During an outage the line ppp0 is dialled once in vain while a phone is plugged in,
which is never used. The phone goes, the line comes back, and a torrent is added. In the control the line stays down during the outage.
A veth stands in for PPP."""
import sys; sys.dont_write_bytecode = True
from home import *


def story(w):
    def dial():
        w.router.link("ppp0")
        w.sh("ip route add default via 192.168.1.1")

    found(w, before=lambda: w.sh("ip link set eth0 down; ip link set eth0 name ppp0; ip link set ppp0 up; ip route replace default via 192.168.1.1"))
    first, second, client = Torrent(w, "first", TRACKER), Torrent(w, "second", TRACKER), Transmission(w)
    client.add(first)
    need("the torrent is published", lambda: is_at(w, first.hash, HOME_IP))
    w.sh("sysctl -qw net.ipv4.ip_forward=0", w.router.where)
    w.sh("ip link delete ppp0; ip link add usb0 type veth peer name phone; ip addr add 192.168.42.2/24 dev usb0; ip link set usb0 up;"
         "ip link set phone up; ip route add default via 192.168.42.1 metric 700")
    if not CONTROL:
        dial()
        time.sleep(3)
        w.sh("ip link delete ppp0")
    w.sh("ip link delete usb0")
    w.sh("sysctl -qw net.ipv4.ip_forward=1", w.router.where)
    dial()
    need("the node saves again", lambda: w.cli("provide", "11" * 20).returncode == 0, 90, 1)
    client.add(second)
    if not holds(lambda: is_at(w, second.hash, HOME_IP), 70, 3):
        say(w.status()["addresses"], programs(w))
        return "the client is withheld, on the only link and at the same address as ever"


main(story)
