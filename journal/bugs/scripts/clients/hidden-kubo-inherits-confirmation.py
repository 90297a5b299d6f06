#!/usr/bin/env python3
"""N1, N4: of two Kubos in containers, the user confirms only the one without a VPN. Later they start in the other order.

In the control the hidden one keeps its address on the bridge.
"""
import sys; sys.dont_write_bytecode = True
from home import *


def story(w):
    found(w, flags=["--api", "0.0.0.0:7400", "--token-file", "token"])
    endpoint = "http://kubo:%s@172.17.0.1:7400" % open(w.path("token")).read().strip()

    def contained(name):
        kubo = UsersKubo(w, name=name, start=False)
        kubo.run("config", "--json", "Routing", kubo.run("config", "Routing").replace(API, endpoint))
        (kubo.pid, kubo.where), kubo.device = w.namespace(), name
        w.sh(f"ip link add {name} type veth peer name eth0 netns {kubo.pid}; ip addr add 172.17.0.1/32 dev {name}; ip link set {name} up")
        return kubo

    def start(kubo, ip):
        w.sh(f"ip -4 addr flush dev eth0; ip addr add {ip}/16 dev eth0; ip link set eth0 up", kubo.where)
        w.sh(f"ip route replace {ip} dev {kubo.device}")
        kubo.start()

    plain, hidden = contained("plain"), contained("hidden")
    vpn(w)
    w.sh(f"ip link set tun0 netns {hidden.pid}")
    w.sh(f"ip addr add {TUNNEL_IP}/24 dev tun0; ip link set tun0 up; ip route add default via 10.8.0.1", hidden.where)
    start(plain, "172.17.0.2")
    start(hidden, "172.17.0.3")
    plain.add(os.urandom(100))
    hidden.add(os.urandom(100))
    need("both are withheld", lambda: len(withheld(w, "elsewhere")) == 2)
    say(w.run(PROGRAM, "confirm", "kubo@172.17.0.2", HOME_IP).stdout)
    w.stop(plain.process)
    w.stop(hidden.process)
    start(hidden, "172.17.0.3" if CONTROL else "172.17.0.2")
    cid = hidden.add(os.urandom(100))
    if holds(lambda: is_at(w, cid, HOME_IP), 40, 2):
        return f"a Kubo in a VPN, which was never confirmed, is published at {w.addresses(cid)[0]}"


main(story)
