#!/usr/bin/env python3
"""Boards without a battery lose power while their clients seed. Three days later they boot with the time at which they stopped.
Their clients announce again, and then the clocks are put right. Readers must get every torrent. --control has the clocks right at the start."""
import sys
sys.dont_write_bytecode = True
from common import *

AWAY = 3 * 24 * 60


def main(net, control):
    net.minutes, net.program = -AWAY, build(net, option("commit", "HEAD"))
    hosts = [host(net, "4") for _ in range(11)]
    boards, reader = hosts[-2:], hosts[1]
    torrents = {b: ["%02d%018d" % (b.i, j) for j in range(n)] for b, n in zip(boards, (3, option("library", 1100)))}
    link = hosts[0].start("--network", net.file).ready().invite()
    for h in hosts[1:]:
        h.start(link).ready()
    net.settle()
    clients = [b.inside(lambda _: socket.create_server(("", 6881))) for b in boards]
    announce = lambda b: each(lambda t: b.raw("GET", "/announce?info_hash=%s&port=6881&left=0&event=started&numwant=0" % t), torrents[b], 16)
    look = lambda b: collections.Counter(each(lambda t: reader.find(t.encode().hex())[0], torrents[b][::40] + torrents[b][-2:], 8))
    each(announce, boards)
    wait(lambda: all(set(look(b)) == {200} for b in boards), 120, "the announces", 3)
    time.sleep(3)
    each(Node.kill, boards)
    later(net, AWAY)
    net.settle(switch_on(hosts[:-2]), share=0.7)
    for b in boards:
        b.start()
        if not control:
            step(b, wall=-60 * AWAY)
        b.ready()
    each(announce, boards)
    time.sleep(5)
    if not control:
        for b in boards:
            step(b, wall=60 * AWAY)
    for _ in range(option("looks", 4)):
        time.sleep(20)
        seen = [look(b) for b in boards]
        say([(len(torrents[b]), dict(s)) for b, s in zip(boards, seen)])
    if any(set(s) != {200} for s in seen):
        return "torrents that a running client has just announced are not published"


run(main, 500)
