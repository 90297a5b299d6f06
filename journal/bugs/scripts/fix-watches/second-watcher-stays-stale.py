#!/usr/bin/env python3
"""Four programs on one node watch the same 120 keys, one of them by links with two hashes. Each key is updated a few times in a row, with 5% loss. The control has one program."""
import sys
sys.dont_write_bytecode = True
sys.path.insert(0, __import__("os").environ["LANTERNWAY_BUGS"] + "/calling")
from common import *


def main(net, control):
    net.delay(0.04)
    nodes = net.grow(14)
    net.settle()
    reader, writers = nodes[3], nodes[4:8]
    keys = [key(i)[:40] for i in range(120)]
    each(lambda k: save(writers[0], k), keys, 4)
    hybrid = lambda k: "magnet:%%3Fxt=urn:btih:%s%%26xt=urn:btih:%s" % (key(k)[:40], k)
    watches = [(k, time.sleep(0.05) or Watch(reader, "/v1/providers/%s?watch=true" % what)) for k in keys for what in [hybrid(k), k, k, k][:1 if control else 4]]
    wait(lambda: all(owners(w.last()) for _, w in watches), 60, "the first pages")

    net.lose(5)

    def update(i):
        for n in writers[:2 + i % 3]:
            save(n, keys[i], [address("new")])
            time.sleep(i % 5 * 0.02)

    each(update, range(len(keys)), 3)
    whole = lambda k, page: json.dumps(page).count(address("new")) == 2 + keys.index(k) % 3
    stale = lambda: [(k, w) for k, w in watches if not whole(k, w.last())]
    for waited in range(10, 71, 10):
        time.sleep(10)
        say("after", waited, "s, stale:", [keys.index(k) for k, _ in stale()])
        if not stale():
            return
    wrong = [k for k, _ in stale() if whole(k, reader.find(k)[1])]
    say("keys whose other watch is right:", sum(any(whole(k, w.last()) for other, w in watches if other == k) for k in wrong))
    if wrong:
        return "70 s after the last offer was saved, %d of %d watches lack it, and a lookup on their node has it" % (len(wrong), len(watches))


run(main, 500)
