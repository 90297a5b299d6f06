#!/usr/bin/env python3
"""K6, N2, A2: the node runs as a user of its own, as Debian's service does. The desktop's user runs Kubo and qBittorrent.

The control runs the node as the desktop's user.
"""
import sys; sys.dont_write_bytecode = True
from home import *


def story(w):
    found(w, uid=DESKTOP if CONTROL else SERVICE)
    w.sh("ip link add docker0 type veth peer name veth0; ip addr add 172.17.0.1/16 dev docker0; ip link set docker0 up; ip link set veth0 up")
    kubo = UsersKubo(w, user(DESKTOP))
    time.sleep(20)  # Its search for a UPnP router has a socket on each interface.
    cid, later = kubo.add(os.urandom(100)), kubo.add(os.urandom(100))
    name = kubo.run("name", "publish", "--quieter", cid)
    need("the name resolves", lambda: has_name(w, name))
    say("the name resolves; starting qBittorrent, with no torrent and no tie to the node")
    start = w.start
    w.start = lambda *command: (w.sh(f"chown -R {DESKTOP} .config"), start(*user(DESKTOP), *command))[1]
    QBittorrent(w)
    need("qBittorrent listens", lambda: "172.17.0.1" in w.sh("ss -ltn"))
    r = w.run(*kubo.where, KUBO, "name", "publish", later, env=kubo.env, check=False)
    say("ipfs name publish:", r.returncode, r.stdout, r.stderr)
    time.sleep(10)
    if not holds(lambda: has_name(w, name), 60, 5):
        say(w.cli("confirm").stdout)
        return "70 s after its update the name has no record at all, neither the saved value nor the new one"
    need("the new value is read", lambda: later.encode() in settled(w, "/routing/v1/ipns/" + name, accept=IPNS))


main(story)
