#!/usr/bin/env python3
"""Readers whose clocks are 3 or 9 minutes fast read records that are renewed every minute or so. None may be denied (B27, B15).
--control sets the clocks right."""
import collections, time
from common import lib, say, each, option, key, findable


def main(net, control):
    nodes = net.grow(option("size", 12))
    fast = {"member+3": net.new(), "client+3": net.new(), "client+9": net.new()}
    net.replies_only([fast["client+3"], fast["client+9"]])
    for name, n in fast.items():
        n.flags = [] if control else ["--clock-offset", name[-1] + "m"]
    net.grow(list(fast.values()))
    net.settle(nodes + [fast["member+3"]])
    each(lambda n: findable(n.put(key("mixed"), [lib.address(1)], ttl=7200 if n.i % 2 else 120)), nodes)
    findable(nodes[0].put(key("one"), [lib.address(1)], ttl=120))
    time.sleep(61)

    def walk(n, name, limit):
        owners, cursor = set(), ""
        for _ in range(40):
            code, page = n.find(key(name), "limit=%d&cursor=%s" % (limit, cursor))
            if code not in (200, 404):
                return code
            owners |= {r["owner"] for r in page.get("records") or []}
            if not (cursor := page.get("next")):
                return "whole" if len(owners) == (len(nodes) if name == "mixed" else 1) else "denied"
    jobs, denied = [(who, name, limit) for who in fast for name, limit in (("one", 20), ("mixed", 1), ("mixed", 20), ("mixed", 100))], 0
    for label in "running", "restarted":
        got = each(lambda j: walk(fast[j[0]], *j[1:]), jobs)
        say(label, {who: got[4 * i:4 * i + 4] for i, who in enumerate(fast)})
        denied += got.count("denied")
        each(lambda n: n.stop() or n.start().ready(), fast.values())
    return denied and "%d walks ended without a live owner" % denied


lib.run(main, 250)
