#!/usr/bin/env python3
"""A survey of offers at 0.0.0.0 and :: on nodes that lack that IP version, or get it late."""
from common import *
def main(net, control):
    hosts = community(net, ["46"] * 12 + ["6"]); r = hosts[0]; time.sleep(8)
    A = {"4": ["/ip4/0.0.0.0/tcp/80"], "6": ["/ip6/::/tcp/80"]}; A["46"] = A["4"] + A["6"]
    names = [(v, renew) for v in A for renew in (True, False)]
    def story(p):
        o, how = p; k = lambda n: key((o.i, n))
        def look(what): say(how, what, [(n, a[0], len(addresses(a))) for n in names for a in [r.find(k(n))]], codes(o), o.status().get("addresses"))
        say(how, each(lambda n: (lambda a: (n, a[0], a[1].get("detail")))(o.put(k(n), A[n[0]], 3600, n[1])), names)); look("first")
        if how == "only6":
            for c in 3, 120:
                try: d = o.inside(Member.command, "provide", *[key(i) for i in range(c)], "--address", A["4"][0], timeout=30); say(c, d[0], d[1][-200:], d[2][-300:], r.find(key(1))[0], o.progress([key(1)]))
                except subprocess.TimeoutExpired: say(c, "HANG", o.progress([key(1)]), codes(o))
            return
        o.stop(); o.have(how); o.start().ready()
        say(how, "just started", each(lambda v: (lambda a: (v, a[0], a[1].get("detail")))(o.put(k(v), A[v])), A))
        for t in 1, 10, 20: time.sleep(t); look("restarted")
        o.have("46")
        for t in 15, 30, 30: time.sleep(t); look("back")
    each(story, list(zip(hosts[9:], ["4", "6", "46", "only6"])))
run(main)
