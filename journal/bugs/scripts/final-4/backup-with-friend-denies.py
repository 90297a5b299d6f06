#!/usr/bin/env python3
"""A founder is backed up while its one friend is behind a router. Nine members join, and save a key.
The backup is restored at another address. The saved key must not be "not found". --control has no friend. With --publish=1 the friend provides a key. --minutes pass after the backup."""
import sys
sys.dont_write_bytecode = True
from common import *


def main(net, control):
    founder = found(net)
    if not control:
        friend = join(net, founder.invite(), True)
        if option("publish", 0):
            wait(lambda: taken(friend.put(key(2), [address(2)], 86400)), 60, "the friend's record")
    time.sleep(4)
    say("the founder holds", [{k: v for k, v in r.items() if k in ("kind", "expires", "keep")} for r in founder.held()])
    if not control:
        friend.stop()
    founder.stop()
    founder.backup()
    later(net, option("minutes", 0))
    link = founder.start().ready().invite()
    others = [join(net, link) for _ in range(9)]
    net.settle()
    wait(lambda: others[-1].put(key(1), [address(1)], 86400)[0] == 200, 60, "the save")
    founder.kill()
    founder.restore()
    founder.ip = ip(90)
    founder.start().ready()
    time.sleep(15)
    newcomer = join(net, founder.command("invite", "--host", founder.ip)[1].strip())
    seen = []
    for _ in range(3):
        seen += each(lambda n: n.find(key(1))[0], [founder, newcomer])
        say("founder and newcomer:", seen[-2:], codes(founder))
        time.sleep(3)
    wait(lambda: others[0].find(key(1))[0] == 200, 60, "the record to be still live")
    if 404 in seen:
        return "a saved record was not found in %d of %d lookups" % (seen.count(404), len(seen))


run(main)
