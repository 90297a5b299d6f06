#!/usr/bin/env python3
"""A community's only reachable node is restored from identity.toml. 11 minutes later, absent keys must be 404 and IPFS peers found (B28, P2). --control keeps its store."""
import sys
sys.dont_write_bytecode = True
from common import *


def main(net, control):
    founder = net.new().start().ready()
    homes = [net.new() for _ in range(3)]
    net.replies_only(homes)
    each(lambda n: n.start(through=[founder]).ready(), homes)
    wait(lambda: all(n.find(key("absent"))[0] == 404 for n in homes), 120, "a settled not-found")
    founder.stop()
    control or founder.wipe()
    founder.start().ready()
    time.sleep(option("seconds", 660))
    host = Host()
    host.provide(homes[0], CONTENT)
    findable(homes[0].put(key(0), [lib.address(1)]))
    time.sleep(10)
    need(homes[1].find(key(0))[0] == 200, "a new record is not found")
    absent, hosts = each(lambda n: n.find(key("absent"))[0], homes), each(host.located, homes[1:])
    say("absent keys:", absent, "the IPFS peer:", hosts, "status --check:", founder.command("status", "--check")[:2])
    if set(absent) != {404} or set(hosts) != {"found"}:
        return "over 10 minutes after the restart, absent keys give %s and a published IPFS peer %s" % (absent, hosts)


lib.run(main)
