#!/usr/bin/env python3
"""K6, N2: the node runs as a user of its own. Kubo is restarted at another port, and updates its name.

The control keeps the port. With --upgrade, Kubo stays at port 4002 and the node is upgraded from the program in $OLD.
"""
import sys; sys.dont_write_bytecode = True
from home import *


def story(w):
    upgrade = "--upgrade" in sys.argv
    found(w, uid=SERVICE)
    if upgrade:
        w.stop(w.node)
        shutil.rmtree(w.path("home"))
        w.node = w.start(*user(SERVICE), os.path.abspath(os.environ["OLD"]), "node", "--data", "home", *w.common)
        need("the earlier release saves", lambda: w.cli("provide", "00" * 20).returncode == 0, 120, 1)
    at = lambda port: [f"/ip4/0.0.0.0/tcp/{port}", f"/ip4/0.0.0.0/udp/{port}/quic-v1"]
    kubo = UsersKubo(w, user(DESKTOP), config={"Addresses.Swarm": at(4002), "Swarm.DisableNatPortMap": True})
    cid, later = kubo.add(os.urandom(100)), kubo.add(os.urandom(100))
    name = kubo.run("name", "publish", "--quieter", cid)
    need("the name resolves", lambda: has_name(w, name))
    kubo.settle()
    if upgrade:
        w.stop(w.node)
        w.start_node()
    else:
        w.stop(kubo.process)
        kubo.run("config", "--json", "Addresses.Swarm", json.dumps(at(4002 if CONTROL else 4003)))
        kubo.start()
    say(kubo.run("name", "publish", later))
    time.sleep(10)
    if not holds(lambda: later.encode() in settled(w, "/routing/v1/ipns/" + name, accept=IPNS), 90, 5):
        say(programs(w))
        return "100 s after its update the name has " + ("the old value" if has_name(w, name) else "no record at all")


main(story)
