#!/usr/bin/env python3
"""A survey. A founder of four loses its store. --how says what the others do meanwhile."""
from common import *
def main(net, control):
    how = option("how", "on")
    f = found(net); link = f.invite()
    if how == "early": f.put(key(2), [address(2)])
    os_ = [join(net, link) for _ in range(option("others", 3))]
    net.settle(); time.sleep(8)
    os_[0].put(key(1), [address(1)], 86400); time.sleep(3)
    f.kill(); f.wipe()
    if how == "kill": each(Node.kill, os_)
    if how == "night": later(net, 600)
    if how == "pause": each(Node.pause, os_)
    if how == "backup":
        later(net, 0); each(Node.backup, os_); each(Node.restore, os_); net.minutes += 60
    f.start("--network", net.file).ready()
    time.sleep(45 if how == "pause" else 10)
    each(Node.resume, os_); switch_on([n for n in os_ if not n.process])
    for _ in range(14):
        r = each(lambda n: (n.find(key(1))[0], n.find(key(9))[0], n.role(), codes(n)), [f, os_[-1]]); say(r)
        if r[0][:2] == r[1][:2] == (200, 404): return
        time.sleep(5)
    return "still in doubt"
run(main)
