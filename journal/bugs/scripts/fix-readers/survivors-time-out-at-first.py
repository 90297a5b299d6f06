#!/usr/bin/env python3
"""33 of 60 members are killed. Lookups of saved names and providers may take a little longer, but must succeed (B21). --control kills nobody."""
import sys, random
sys.dont_write_bytecode = True
from common import *


def main(net, control):
    nodes = net.grow(60)
    net.settle()
    left, hosts = nodes[-option("left", 27):], [Host() for _ in range(4)]
    for i, host in enumerate(hosts):
        wait(lambda: host.name(left[0], 1)[0] == 200, 200, "a name to be saved")
        findable(left[0].put(key(i), [lib.address(1)]))
    time.sleep(65)
    each(lib.Node.kill, [] if control else nodes[:-len(left)])
    results, end = collections.Counter(), time.time() + 60

    def read(job):
        while time.time() < end:
            i = random.randrange(4)
            began = time.time()
            code, text = hosts[i].ask(job[0], "GET", "ipns/" + hosts[i].cid, None, "application/vnd.ipfs.ipns-record") if job[1] else job[0].raw("GET", "/v1/providers/" + key(i))
            results["name" if job[1] else "provider", code] += 1
            if code != 200:
                say("name" if job[1] else "provider", "begun at %.0f s, took %.1f s:" % (began - end + 60, time.time() - began), text[:110])
            time.sleep(3)
    each(read, [(n, kind) for n in left[1:] for kind in (0, 1)], 60)
    say(dict(results))
    if any(code != 200 for _, code in results):
        return "in the minute after a failure that 45%% survived, lookups of saved records gave %s" % dict(results)


sys.argv.append("--rtt=100")
lib.run(main)
