#!/usr/bin/env python3
"""A survey of owners and readers whose clocks step, and step back. --old=N keeps so many members at 664b5929."""
from common import *
def main(net, control):
    founder = found(net); link = founder.invite()
    nodes = [founder] + [join(net, link) for _ in range(19)]
    net.settle()
    def story(p):
        o, (by, how) = p
        k = lambda n: key((o.i, n)); out = []
        def look(r):
            return {n: (a[0], *[x[5:7] for x in addresses(a)]) for n, a in zip(names, each(lambda n: r.find(k(n)), names))}, r.get(o, "p")[1].get("value"), [x.get("online") for x in r.find(k("renew"), "online=true")[1].get("records", [])]
        names = "renew once short during gone listed listedonce after others othersnew".split()
        for n in "renew", "during", "gone", "after", "listed": o.put(k(n), [address(1)])
        o.put(k("once"), [address(1)], 1200, False); o.put(k("short"), [address(1)], 40); o.set("p", "v1")
        founder.put(k("others"), [address(1)], 1200); founder.put(k("othersnew"), [address(1)], 1200); look(o)
        time.sleep(8)
        step(o, by); time.sleep(1)
        o.batch([k("listed")], addresses=[address(2)]); o.batch([k("listedonce")], addresses=[address(2)], renew=False, ttl_seconds=400)
        out += each(lambda f: f()[0], [lambda: o.call("PUT", "/v1/providers/" + k("during"), {"addresses": [address(2)]}, 20), lambda: o.call("DELETE", "/v1/providers/" + k("gone"), None, 20), lambda: o.call("PUT", "/v1/pointers/p", {"value": "v2"}, 20), lambda: (look(o) and 0,), lambda:(time.sleep(30),)])
        founder.put(k("othersnew"), [address(2)], 1200)
        if how == "restart":
            o.stop(); o.start().ready()
        else: step(o, -by)
        t = time.time(); out += [o.put(k("after"), [address(2)])[0], round(time.time() - t)]
        for _ in range(2):
            time.sleep(65)
            say(by, how, out, "\n  other", look(founder), "\n  self ", look(o), codes(o))
    each(story, list(zip(nodes[1:], [(480, ""), (-480, ""), (480,"restart"), (7200, ""), (-7200, "restart"), (86400 * 400, ""), (86400 * 400, "restart"), (-86400 * 4000, "")])))
run(main)
