#!/usr/bin/env python3
"""A client announces its torrents, and a reader looks up some. An hour later the owner starts with only its identity, and the client
announces them again. The owner stops as soon as all are shown as saved. --control keeps its disk. --stay=1 leaves it on."""
import sys, urllib.parse
sys.dont_write_bytecode = True
from members import *


def main(net, control):
    def announce_all():
        each(lambda t: owner.raw("GET", "/announce?info_hash=%s&peer_id=-XX0000-aaaaaaaaaaaa&port=6881&left=0&uploaded=0&downloaded=0&numwant=0"
                                 % urllib.parse.quote(bytes.fromhex(t), safe="")), torrents, 250)
        wait(lambda: owner.saved(torrents) == len(torrents), 150, "all to be saved", 0.5)
        say("all are saved")

    founder, torrents = found(net), [key(i)[:40] for i in range(option("keys", 1500))]
    link, sample = founder.invite(), torrents[::len(torrents) // 40]
    reader, owner = [join(net, link) for _ in range(9)][-2:]
    look = lambda n: collections.Counter(each(lambda t: n.find(t)[0], sample, 50))
    net.settle()
    announce_all()
    wait(lambda: set(look(reader)) == {200}, 30, "the reader to see all")
    later(net, 60)
    if not control:
        owner.wipe()
    switch_on(net.nodes[:-1])
    owner.start(link).ready()
    net.settle()
    announce_all()
    if not option("stay", 0):
        owner.stop()
    say("the reader gets", look(reader))
    time.sleep(55)
    late = look(reader)
    say("the reader gets", late, "and a node that had not read them", look(founder))
    if set(late) != {200}:
        return "a minute after they were saved, the reader's lookups give %s" % dict(late)


run(main, 450)
