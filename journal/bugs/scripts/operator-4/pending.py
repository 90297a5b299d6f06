#!/usr/bin/env python3
"""A survey: an owner of --from=COMMIT accepts lists while cut off, is killed, and is upgraded at another address, with kills during its first starts."""
from common import *
def main(net, control):
    use(build(net, option("from", "29c9538"))); nodes = net.grow(option("members", 10)); net.settle(); owner, reader = nodes[-2:]; want = {}; time.sleep(3)
    ks = lambda g: [key((g, j)) for j in range(6)]; Z = lambda p: "/ip4/0.0.0.0/tcp/%d" % p
    def give(g, *a, **more):
        want[g] = a
        try: owner.batch(ks(g), **(dict(more, addresses=list(a)) if a else dict(withdraw=True)))
        except Setup as e: say(g, e)
    def look(label, r, q=""):
        todo, bad = [(g, k) for g in want for k in ks(g)], collections.Counter()
        for (g, k), x in zip(todo, each(lambda t: r.find(t[1], q), todo)):
            if (x[0], addresses(x)) != (200 if want[g] else 404, sorted(s.replace("0.0.0.0", owner.ip) for s in want[g])): bad[(g, x[0], *addresses(x))] += 1
        say(label, dict(bad) or "right", codes(owner))
    for g in "same", "upd", "wd", "back", "toonce": give(g, Z(1))
    for g in "once", "onceupd", "oncewd", "torenew": give(g, Z(1), renew=False, ttl_seconds=7000)
    give("shortonce", Z(1), renew=False, ttl_seconds=1500)
    say(owner.call("POST", "/v1/names", {"names": [{"key": ks("same")[0], "name": "Žluťoučký.mkv"}]})[0]); time.sleep(15); give("back"); time.sleep(10); look("old", reader)
    heal = net.cut([owner])
    give("upd", Z(2)); give("wd"); give("back", Z(3)); give("toonce", Z(4), renew=False, ttl_seconds=7000); give("onceupd", Z(5), renew=False, ttl_seconds=7000); give("oncewd"); give("torenew", Z(6))
    give("new", Z(7)); give("newonce", Z(8), renew=False, ttl_seconds=7000); give("newshort", Z(9), renew=False, ttl_seconds=1500); time.sleep(option("cut", 5))
    each(Node.kill, nodes); heal(); use(PRESENT); owner.ip = ip(77)
    if owner in net.bootstrap: net.bootstrap.remove(owner)
    net.grow([n for n in nodes if n is not owner])
    for pause in .01, .02, .04, .08, .15, .3: owner.start(); time.sleep(pause); owner.kill()
    owner.start().ready(); time.sleep(40); look("new", reader); time.sleep(30); look("new", reader); look("online", reader, "online=true")
    say([p["name"] for p in owner.call("GET", "/v1/library?limit=1000")[1]["publications"] if p.get("name")])
run(main)
