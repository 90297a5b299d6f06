#!/usr/bin/env python3
"""20 members are cut into 9 and 11, and records are saved among the 11. A node among the 9 is restarted. It must time out,
as it did before, and not say "not found" (B27). --control restarts nobody."""
import collections, time
from common import lib, say, each, option, key, need


def main(net, control):
    nodes = net.grow(option("size", 20))
    net.settle(share=1)
    small, client = nodes[:option("side", 9)], net.new()
    net.replies_only([client])
    net.grow([client])
    time.sleep(10)
    net.cut(small + [client])
    keys = [key(i) for i in range(4)]
    keys = [k for k, r in zip(keys, each(lambda k: nodes[-1].put(k, [lib.address(1)]), keys)) if r[0] == 200]
    need(keys, "nothing was saved")
    time.sleep(60)
    readers, denied = {"member": small[-1], "client": client}, 0

    def look(label):
        got = each(lambda n: collections.Counter(each(lambda k: n.find(k)[0], keys)), readers.values())
        say(label, {name: dict(codes) for name, codes in zip(readers, got)})
        return sum(codes[404] for codes in got)
    denied += look("before the restart")
    for n in [] if control else readers.values():
        n.stop()
        n.start().ready()
    began = time.time()
    for at in 0, 3, 6, 10, 20, 30:
        lib.sleep_until(began + at)
        denied += look("%d s after it" % (time.time() - began))
    return denied and "%d lookups said that a saved record is not found" % denied


lib.run(main, 300)
