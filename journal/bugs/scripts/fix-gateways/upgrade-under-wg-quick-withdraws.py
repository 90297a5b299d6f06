#!/usr/bin/env python3
"""N2, A14: the whole machine is in a VPN with wg-quick's rules, and the node is not root. It is upgraded from the program in $OLD.

The control's node is root.
"""
import sys; sys.dont_write_bytecode = True
from home import *


def story(w):
    uid = 0 if CONTROL else SERVICE
    def connect():
        vpn(w, "wg0")
        w.sh("ip route add default via 10.8.0.1 table 51820; ip rule add not fwmark 51820 table 51820; ip rule add table main suppress_prefixlength 0")
    found(w, uid=uid, before=connect)
    w.stop(w.node)
    shutil.rmtree(w.path("home"))
    w.node = w.start(*user(uid), os.path.abspath(os.environ["OLD"]), "node", "--data", "home", *w.common)
    need("the earlier release saves", lambda: w.cli("provide", "00" * 20).returncode == 0, 120, 1)
    w.me = w.status()["peer"]
    torrent = Torrent(w, "film", TRACKER)
    aria2(w, torrent.file, 6881)
    need("it is published", lambda: is_at(w, torrent.hash, EXIT_IP))
    w.stop(w.node)
    w.start_node()
    time.sleep(30)
    if not holds(lambda: is_at(w, torrent.hash, EXIT_IP), 60, 3):
        say(programs(w))
        return "the upgrade has withdrawn the saved torrent, though the node has not moved"


main(story)
