#!/usr/bin/env python3
"""12 of 20 members are switched off. 90 s later a saved IPFS peer, and a torrent by its version 2 hash, must be found (B6, B21, P2). --control stops nobody."""
import sys
sys.dont_write_bytecode = True
from common import *


def main(net, control):
    nodes = net.grow(20)
    net.settle()
    left, host = nodes[-8:], Host()
    host.provide(left[0], CONTENT)
    need(left[0].command("provide", "magnet:?xt=urn:btmh:1220" + key("v2"), "--address", lib.address(1))[0] == 0, "the torrent was not saved")
    calls = {"IPFS peer": host.located, "version 2 hash": lambda n: {0: "found"}.get(code := n.command("find", key("v2"))[0], "exit %d" % code)}
    wait(lambda: all(call(n) == "found" for call in calls.values() for n in left), 60, "both to be found in calm")
    each(lib.Node.stop, [] if control else nodes[:-8])
    time.sleep(90)
    results = collections.Counter()
    for _ in range(7):
        need(all(each(lambda n: n.find(key("v2")[:40])[0] == 200, left[1:])), "the record is not found under its own key")
        for name, call in calls.items():
            results.update((name, r) for r in each(call, left[1:]))
        time.sleep(10)
    say(dict(results))
    if any(r != "found" for _, r in results):
        return "90 to 170 s after 12 of 20 members left, lookups of saved records gave %s" % dict(results)


lib.run(main)
