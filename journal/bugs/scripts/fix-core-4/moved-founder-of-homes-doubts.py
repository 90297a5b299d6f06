#!/usr/bin/env python3
"""A founder has two friends behind routers, and holds all their records. It is stopped, and started with its whole
folder under another address, as after a new DHCP lease. A key without records must still be "not found", and the walk
of a key with one provider must end. --control keeps the address."""
import sys
sys.dont_write_bytecode = True
from common import *


def main(net, control):
    founder = found(net)
    friends = [join(net, founder.invite(), True) for _ in range(2)]
    wait(lambda: taken(friends[0].put(key(1), [address(1)], 86400)), 60, "the record")
    wait(lambda: founder.find(key(9))[0] == 404, 30, "a first not-found")
    founder.stop()
    if not control:
        founder.ip = ip(90)
    link = founder.start().ready().command("invite", "--host", founder.ip)[1].strip()
    for f in friends:
        f.stop()
        f.start(link).ready()
    time.sleep(100)
    seen = each(lambda n: (n.find(key(9))[0], n.find(key(1), "limit=20")[1].get("next")), [founder] + friends)
    say(seen, codes(founder))
    if any(s != (404, "") for s in seen):
        return "100 s after a plain restart, no answer is whole"


run(main)
