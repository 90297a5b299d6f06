#!/usr/bin/env python3
"""A probe, and not a find. A healthy community of --members (default 7) that can all be reached, of whom --sharing (default 5) have addresses in one /24.
Each publishes, and must be told that the record is saved or findable. --control has only four in that subnet."""
import sys
sys.dont_write_bytecode = True
from common import *


def main(net, control):
    text = open(net.file).read().replace("subnet_limit = 2", "subnet_limit = 4")  # as "network new" writes it
    with open(net.file, "w") as f:
        f.write(text)
    founder = found(net)
    link, sharing = founder.invite(), 4 if control else option("sharing", 5)
    for i in range(option("members", 7) - 1):
        node = member(net)
        if i < sharing:
            node.ip = "198.19.0.%d" % (10 + 10 * i)
        node.start(link).ready()
    wait(lambda: all(n.role() == "serving" for n in net.nodes), 120, "all to serve")
    join(net, link, True)
    time.sleep(10)
    each(Node.stop, net.nodes[1:1 + option("off", 0)])
    time.sleep(option("age", 30))

    def one(job):
        n, renew = job
        began, k = time.time(), key(os.urandom(8))
        put = n.put(k, [address(1)], renew=renew)
        took = time.time() - began
        time.sleep(3)
        say("node", n.i, "renewed" if renew else "for once", "%.1f s" % took, put[0], put[1].get("findable"), put[1].get("detail"),
            "| found:", founder.find(k)[0], "| absent:", n.find(key(os.urandom(8)))[0])
        return taken(put)
    good = each(one, [(n, renew) for n in net.up() for renew in (True, False)])
    for n in net.up():
        s = n.status()
        say("node", n.i, "size", s.get("network_size"), "contacts", s["contacts"], [d["title"] for d in s["diagnosis"]], n.raw("GET", "/healthz")[0])
    if not all(good):
        return "%d of %d publishes were neither saved nor findable" % (good.count(False), len(good))


run(main)
