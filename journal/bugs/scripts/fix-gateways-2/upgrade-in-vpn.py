#!/usr/bin/env python3
"""N3, A14: a node of the program in $OLD publishes for aria2 and Kubo in a VPN, and is upgraded. The VPN drops, comes back, and is then
left on purpose. With --ppp it is a VPN by PPP."""
import sys; sys.dont_write_bytecode = True
from home import *


def story(w):
    found(w)
    w.stop(w.node)
    shutil.rmtree(w.path("home"))
    device = "ppp0" if "--ppp" in sys.argv else "tun0"
    tunnel = vpn(w, device).take_all()
    w.node = w.start(os.path.abspath(os.environ["OLD"]), "node", "--data", "home", *w.common)
    need("the earlier release saves", lambda: w.cli("provide", "00" * 20).returncode == 0, 120, 1)
    w.me = w.status()["peer"]
    torrent = Torrent(w, "film", TRACKER)
    aria2(w, torrent.file, 6881)
    keys = [torrent.hash, UsersKubo(w, config={"Swarm.DisableNatPortMap": True}).add(os.urandom(100))]
    are_at = lambda ip: [is_at(w, key, ip) for key in keys]
    need("both are published", lambda: all(are_at(EXIT_IP)))
    w.stop(w.node)
    w.start_node()
    time.sleep(5)
    tunnel.drop()
    seen_at(w, HOME_IP, 120)
    if holds(lambda: any(are_at(HOME_IP)), 40, 3):
        return "the home is published"
    tunnel.link(device).take_all()
    if not holds(lambda: all(are_at(EXIT_IP)), 100, 3):
        return "the records have not come back with the VPN: %s" % programs(w)
    tunnel.drop()
    seen_at(w, HOME_IP, 120)
    for name in ("aria2", "kubo"):
        w.run(PROGRAM, "confirm", name, HOME_IP)
    if not holds(lambda: all(are_at(HOME_IP)), 80, 3):
        return "the confirmed programs are not published: %s" % programs(w)


main(story)
