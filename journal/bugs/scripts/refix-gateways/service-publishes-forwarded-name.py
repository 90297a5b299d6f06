#!/usr/bin/env python3
"""N1, E10: the node runs as a user of its own. A Kubo in a namespace with only a VPN reaches it by a forwarder, and publishes a name.

Another program of the desktop's user has a port open, but not in the control."""
import sys; sys.dont_write_bytecode = True
from home import *


def story(w):
    found(w, uid=SERVICE)
    vpn(w)
    pid, inside = w.namespace()
    w.sh(f"ip link set tun0 netns {pid}")
    w.sh(f"ip link set lo up; ip addr add {TUNNEL_IP}/24 dev tun0; ip link set tun0 up; ip route add default via 10.8.0.1", inside)
    w.start(*user(DESKTOP), "socat", "UNIX-LISTEN:door,fork", "TCP:127.0.0.1:7400")
    w.start(*inside, *user(DESKTOP), "socat", "TCP-LISTEN:7400,bind=127.0.0.1,fork", "UNIX:door")
    if not CONTROL:
        w.start(*user(DESKTOP), "socat", "TCP4-LISTEN:22000,fork", "/dev/null")
    time.sleep(1)
    kubo = UsersKubo(w, (*inside, *user(DESKTOP)), config={"Swarm.DisableNatPortMap": True})
    name = kubo.run("key", "gen", "secret")
    kubo.run("name", "publish", "--key", "secret", "--resolve=false", "/ipfs/" + random_cid(), check=False)
    need("the node has had the call", lambda: programs(w))
    leaked = holds(lambda: has_name(w, name), 20, 2)
    kubo.add(os.urandom(100))
    need("its file is withheld", lambda: withheld(w, "relayed"))
    time.sleep(65 if leaked else 0)
    say(programs(w))
    if leaked:
        return "the home's node publishes the hidden Kubo's name; 65 s after its file was withheld, that is " + ("still there" if has_name(w, name) else "withdrawn")


main(story)
