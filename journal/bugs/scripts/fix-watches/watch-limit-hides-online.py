#!/usr/bin/env python3
"""A key has nine providers, of which only the last is still on. It is watched with limit=1 and online=true. The control has no limit."""
import sys
sys.dont_write_bytecode = True
sys.path.insert(0, __import__("os").environ["LANTERNWAY_BUGS"] + "/calling")
from common import *


def main(net, control):
    nodes = net.grow(22)
    net.settle()
    reader, k, providers = nodes[3], key("film"), nodes[13:]
    for n in providers:
        save(n, k)
        time.sleep(0.5)
    order = owners(reader.find(k)[1])
    stays = next(n for n in providers if n.peer == order[-1])
    each(Node.stop, [n for n in providers if n is not stays])
    states = lambda page: [r.get("online") for r in page.get("records", [])]
    wait(lambda: states(reader.find(k, "online=true")[1]) == [True] + [False] * 8, 150, "eight owners to be offline", 3)
    say("a lookup with limit=1:", [states(reader.find(k, "online=true&limit=1")[1]) for _ in range(4)])
    bad = 0
    for n in nodes[3:9]:
        w = Watch(n, "/v1/providers/%s?watch=true&online=true%s" % (k, "" if control else "&limit=1"))
        wait(lambda: owners(w.last()), 30, "the first page")
        say("a watch:", states(w.last()))
        bad += stays.peer not in owners(w.last())
    if bad >= 3:
        return "%d of 6 watches show only an owner who is offline, though one is online" % bad


run(main, 500)
