#!/usr/bin/env python3
"""100 watches begin while 13 of 24 members are cut off. The network heals. In the control the watches begin after that."""
import sys
sys.dont_write_bytecode = True
sys.path.insert(0, __import__("os").environ["LANTERNWAY_BUGS"] + "/calling")
from common import *


def main(net, control):
    nodes = net.grow(24)
    net.settle()
    reader, owner = nodes[3], nodes[4]
    keys = [key(i) for i in range(option("watches", 100))]
    owner.batch(keys)
    wait(lambda: owner.saved(keys) == len(keys), 200, "the keys to be saved", 2)
    heal = net.cut(nodes[11:])
    time.sleep(40)
    each(lambda k: save(nodes[20], k), keys[::2])
    if control:
        heal()
        time.sleep(60)
    watches = [time.sleep(0.03) or Watch(reader, "/v1/providers/%s?watch=true" % k) for k in keys]
    wait(lambda: all(owners(w.last()) for w in watches), 150, "the first pages")
    shape = lambda page: (len(owners(page)), bool(page.get("next")))
    tally = lambda: dict(collections.Counter(shape(w.last()) for w in watches))
    say("(owners, has a cursor):", tally())
    if not control:
        heal()
    for _ in range(option("seconds", 150) // 15):
        time.sleep(15)
        say(tally())
    shown = [shape(w.last()) for w in watches]
    true = each(lambda k: shape(reader.find(k)[1]), keys, 4)
    say("lookups:", dict(collections.Counter(true)))
    if shown != true:
        return "%d watches lack a saved owner, and %d have a cursor that a lookup has not" % tuple(sum(s[i] != t[i] for s, t in zip(shown, true)) for i in (0, 1))


run(main, 900)
