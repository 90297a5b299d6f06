#!/usr/bin/env python3
"""A14: a node of the program in $OLD runs as a user of its own, on a line with IPv6 and no VPN. It publishes for aria2, for a Kubo that is set up
by hand and has two names, and for a confirmed aria2 behind a forwarder. It is upgraded, and everything must stay and take updates.
With --fresh there is no upgrade, and Kubo publishes its own name before its first file."""
import sys; sys.dont_write_bytecode = True
from home import *


def story(w):
    found(w, six=9, uid=SERVICE)
    fresh = "--fresh" in sys.argv
    if not fresh:
        w.stop(w.node)
        shutil.rmtree(w.path("home"))
        w.node = w.start(*user(SERVICE), os.path.abspath(os.environ["OLD"]), "node", "--data", "home", *w.common)
        need("the earlier release saves", lambda: w.cli("provide", "00" * 20).returncode == 0, 120, 1)
        w.me = w.status()["peer"]
    kubo = UsersKubo(w, user(DESKTOP), config={"Swarm.DisableNatPortMap": True}, start=False)
    web(API + "/v1/kubo", method="DELETE")
    kubo.start()
    points = lambda name, cid, reader=2: cid.encode() in settled(w, "/routing/v1/ipns/" + name, accept=IPNS, reader=reader)
    if fresh:
        name = kubo.run("name", "publish", "--quieter", "--resolve=false", "/ipfs/" + random_cid())
        cid = kubo.add(os.urandom(100))
        need("the file is published", lambda: is_at(w, cid, HOME_IP))
        ok = holds(lambda: has_name(w, name), 40, 3)
        say(ok, programs(w))
        ok or say("later:", holds(lambda: has_name(w, name), 90, 3))
        return None if ok else "Kubo's own name is withheld"
    kubo.run("key", "gen", "site")
    cid = kubo.add(os.urandom(100))
    names = [kubo.run("name", "publish", "--quieter", "--key", k, cid) for k in ("self", "site")]
    w.start(*user(1001), "socat", "TCP-LISTEN:7411,bind=127.0.0.1,fork", "TCP:127.0.0.1:7400")
    a, b = Torrent(w, "a", TRACKER), Torrent(w, "b", TRACKER.replace("7400", "7411"))
    aria2(w, a.file, 6881), aria2(w, b.file, 6882)
    for p in holds(lambda: withheld(w, "relayed"), 15) or []:
        w.run(PROGRAM, "confirm", p["name"], "any")
    state = lambda value, reader: [bool(w.addresses(k, reader)) for k in (cid, a.hash, b.hash)] + [points(n, value, reader) for n in names]
    holds(lambda: all(state(cid, 2)), 20)
    before = state(cid, 2)
    say(before, programs(w))
    w.stop(w.node)
    w.start_node()
    later = kubo.add(os.urandom(100))
    for k in ("site", "self"):
        kubo.run("name", "publish", "--key", k, later)
    time.sleep(70)
    say(state(later, 5), programs(w))
    if state(later, 5) != before:
        return "something is no longer published"


main(story)
