#!/usr/bin/env python3
"""20 members are cut into 8, with the founder, and 12. A record is saved among the 12. A light client that reaches only the 8
must time out, as the nodes there do, and not say "not found" (B27). --control cuts nothing."""
import collections, time, types
from common import lib, say, each, option, key, need, light, light_address


def main(net, control):
    light_address()
    nodes = net.grow(option("size", 20))
    net.settle(share=1)
    link, small = nodes[0].call("GET", "/v1/invitation")[1]["link"], nodes[:option("side", 8)]
    time.sleep(10)
    if not control:
        net.cut(small + [types.SimpleNamespace(ip="198.19.254.1")])
    keys = [key(i) for i in range(6)]
    keys = [k for k, r in zip(keys, each(lambda k: nodes[-1].put(k, [lib.address(1)]), keys)) if r[0] == 200]
    need(keys, "nothing was saved")
    began = time.time()
    for at in 0, 62:
        lib.sleep_until(began + at)
        by_node = collections.Counter(each(lambda k: small[1].find(k)[0], keys))
        results = each(lambda k: light(net, link, "light%d%s" % (at, k), "find", k), keys)
        codes = collections.Counter(r[0] for r in results)
        say("after %d s a node answers %s, and light clients exit with %s" % (at, dict(by_node), dict(codes)), results[0][2].strip()[:100])
    return codes[1] and "%d of %d lookups by light clients said that a saved record is not found" % (codes[1], len(keys))


lib.run(main, 300)
