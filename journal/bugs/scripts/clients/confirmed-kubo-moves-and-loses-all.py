#!/usr/bin/env python3
"""N4, C20: a confirmed Kubo in a container is restarted, gets the bridge's next address, and adds a file.

In the control it gets the same address again.
"""
import sys; sys.dont_write_bytecode = True
from home import *


def story(w):
    found(w, flags=["--api", "0.0.0.0:7400", "--token-file", "token"])
    pid, container = w.namespace()
    w.sh(f"ip link add docker0 type veth peer name eth0 netns {pid}; ip addr add 172.17.0.1/16 dev docker0; ip link set docker0 up")
    place = lambda ip: w.sh(f"ip -4 addr flush dev eth0; ip addr add {ip}/16 dev eth0; ip link set eth0 up; ip route add default via 172.17.0.1", container)
    endpoint = "http://kubo:%s@172.17.0.1:7400" % open(w.path("token")).read().strip()
    kubo = UsersKubo(w, start=False)
    kubo.run("config", "--json", "Routing", kubo.run("config", "Routing").replace(API, endpoint))
    kubo.where = container
    place("172.17.0.2")
    kubo.start()
    cid = kubo.add(os.urandom(100))
    need("Kubo is withheld", lambda: withheld(w, "elsewhere"))
    say(w.run(PROGRAM, "confirm", "kubo", "any").stdout)
    need("the file is published", lambda: w.addresses(cid))
    w.stop(kubo.process)
    place("172.17.0.2" if CONTROL else "172.17.0.3")
    kubo.start()
    kubo.add(os.urandom(100))
    time.sleep(15)
    if not holds(lambda: w.addresses(cid), 60, 5):
        say(w.cli("confirm").stdout)
        return "the saved record of a confirmed Kubo has been withdrawn, although the node is where it was and the reason is the same"


main(story)
