#!/usr/bin/env python3
"""A founder's backup from its first day is restored on another machine, with another address. The node starts
a few seconds before that machine has its address, as at boot. --control has the address first."""
import sys
sys.dont_write_bytecode = True
from common import *


def main(net, control):
    net.minutes, net.program = 0, build(net, option("commit", "HEAD"))
    founder = host(net, "4").start("--network", net.file).ready()
    time.sleep(4)
    founder.stop()
    founder.backup()
    founder.start().ready()
    link = founder.command("invite", "--host", founder.ip)[1].strip()
    others = [host(net, "4").start(link).ready() for _ in range(9)]
    net.settle()
    wait(lambda: others[-1].put(key(1), [address(1)], 86400)[0] == 200, 60, "the save")
    founder.kill()
    founder.restore()
    founder.have("")
    founder.ip = ip(90)
    if control:
        founder.have("4")
    founder.start().ready()
    time.sleep(3)
    founder.have("4")
    time.sleep(15)
    newcomer = host(net, "4").start(founder.command("invite", "--host", founder.ip)[1].strip()).ready()
    seen = []
    for _ in range(4):
        seen += each(lambda n: n.find(key(1))[0], [founder, newcomer])
        say("founder and newcomer:", seen[-2:], codes(founder))
        time.sleep(5)
    wait(lambda: others[0].find(key(1))[0] == 200, 60, "the record to be still live")
    if 404 in seen:
        return "a saved record was not found in %d of %d lookups" % (seen.count(404), len(seen))


run(main)
