#!/usr/bin/env python3
"""A survey of a community with both IP versions: updates, withdrawals, and an owner that changes its version."""
from common import *
def main(net, control):
    hosts = community(net, ["46"] * option("both", 3) + ["4"] * option("four", 9) + ["6"] * option("six", 9))
    time.sleep(20)
    by = lambda v: [h for h in hosts if h.versions == v]
    owners, readers = [by(v)[-1] for v in ("4", "6", "46")], [by(v)[0] for v in ("4", "6", "46")]
    def publish(v):
        def one(o):
            t=time.time()
            r = each(lambda f:f(), [lambda:o.put(key(o.i), [address(v)]), lambda:o.set("p", "v%d" % v), lambda: o.put(key((o.i, "w")), [address(v)]) if v == 1 else o.withdraw(key((o.i, "w")))])
            say("publish", v, o.i, o.versions, [(a[0], a[1].get("detail")) for a in r], round(time.time()-t))
            o.batch([key((o.i, j)) for j in range(80)], addresses=[address(v)])
        each(one, owners)
    def look():
        def one(p):
            r, o = p
            a, w, p, n, e = each(lambda f: f(), [lambda: r.find(key(o.i), "online=true"), lambda: r.find(key((o.i, "w"))), lambda: r.get(o, "p"), lambda: r.find(key("none")), lambda: r.call("GET","/v1/peers/"+o.peer)])
            lib = collections.Counter((x[0], *addresses(x)) for x in each(lambda j: r.find(key((o.i, j))), range(10)))
            return "reader", r.versions, "owner", o.i, o.versions, a[0], addresses(a), [x.get("online") for x in a[1].get("records", [])], "w", w[0], "p", p[0], p[1].get("value"), "none", n[0], dict(lib), e[0], addresses(e)
        for l in each(one, [(r, o) for r in readers for o in owners]): say(*l)
        say([(o.versions, codes(o), o.saved([key((o.i, j)) for j in range(80)])) for o in owners])
    publish(1); time.sleep(30); look()
    for r in readers:
        link=r.invite()
        for q in readers:
            d=q.inside(lambda _: subprocess.run([net.program,"find",key(owners[0].i),"--network",link],env={"HOME":net.folder+"/l%d-%d"%(r.i,q.i)},capture_output=True,text=True))
            say("link of",r.versions,"light",q.versions,d.returncode,d.stderr[:150])
    for o, v in zip(owners, ("6", "4", "6")): o.have(v)
    time.sleep(10); publish(2); time.sleep(62); look()
    time.sleep(60); look()
run(main)
