#!/usr/bin/env python3
"""A founder backs up its whole folder on the first day, with --early other members. The community grows to 12 and saves a record.
The founder's disk fails, and the backup is restored at another address. All others are on, or with --off=1 are not.
--control restores only identity.toml, which is less."""
import sys
sys.dont_write_bytecode = True
from common import *


def main(net, control):
    founder = found(net)
    link = founder.invite()
    others = [join(net, link) for _ in range(option("early", 0))]
    time.sleep(4)
    founder.stop()
    founder.backup()
    switch_on([founder])
    others += [join(net, link) for _ in range(11 - len(others))]
    net.settle()
    wait(lambda: others[-1].put(key(1), [address(1)], 86400)[0] == 200, 60, "the save")
    founder.kill()
    if option("off", 0):
        later(net, 0)
    founder.restore()
    if control:
        founder.wipe()
    if option("moved", 1):
        founder.ip = ip(90)
    founder.start("--network", net.file).ready()
    code, out, _ = founder.command("invite", "--host", founder.ip)
    newcomer, seen, end = join(net, out.strip() if option("moved", 1) else link), [], time.time() + 20
    while time.time() < end:
        seen += each(lambda n: n.find(key(1))[0], [founder, newcomer])
        say("founder and newcomer:", seen[-2:], codes(founder), "healthz", founder.raw("GET", "/healthz")[0])
        time.sleep(5)
    switch_on([n for n in others if not n.process])
    wait(lambda: others[0].find(key(1))[0] == 200, 60, "the record to be still live")
    if 404 in seen:
        return "a saved record was not found in %d of %d lookups" % (seen.count(404), len(seen))


run(main)
