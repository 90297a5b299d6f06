#!/usr/bin/env python3
"""Among 10 members, an owner is restored from a backup while only one other is on, who has missed its last word.
It runs for 40 s, and stops. Then the rest are back.
--lost=user: after the backup the user has provided a torrent. On the restored disk a client announces it.
--lost=program: the backup has the user's offer, 10 days old. After the backup a client has announced it. The restored node only renews.
--back=MINUTES has all of them off for so long at the end, and then on with the owner.
--control leaves out the restore. --commit=HASH runs an earlier commit."""
import sys, urllib.parse
sys.dont_write_bytecode = True
from members import *


def main(net, control):
    def announce():
        body = owner.raw("GET", "/announce?info_hash=%s&peer_id=-XX0000-aaaaaaaaaaaa&port=6881&left=0&uploaded=0&downloaded=0&numwant=0"
                         % urllib.parse.quote(bytes.fromhex(torrent), safe=""))[1]
        if b"failure" in body:
            raise Setup(body)

    def all_on(minutes):
        later(net, minutes)
        switch_on(net.nodes)
        net.settle(others + [owner])

    founder, torrent, users = found(net), key(1)[:40], option("lost", "user") == "user"
    has = lambda n, text: text in " ".join(addresses(n.find(torrent)))
    provide = lambda ttl: wait(lambda: taken(owner.put(torrent, [address(1)], ttl)), 60, "the offer")
    link, wanted = founder.invite(), address(1) if users else "/6881"
    others = [founder] + [join(net, link) for _ in range(option("members", 10) - 2)]
    owner = join(net, link)
    net.settle()
    reader = join(net, owner.invite(), True)
    if not users:
        provide(600)
    owner.stop()
    owner.backup()
    all_on(1 if users else 14400)
    sleeper = others[-1]
    sleeper.stop()
    provide(86400) if users else announce()
    wait(lambda: has(founder, wanted) and has(reader, wanted) and (len(others) < 9 or owner.saved([torrent])), 90, "the word")
    say("before the restore:", addresses(reader.find(torrent)), "saved:", owner.saved([torrent]))
    later(net, option("minutes", 60 if users else 33))
    if not control:
        owner.restore()
    switch_on([owner, sleeper, reader])
    time.sleep(10)
    if users:
        announce()
    time.sleep(option("alone", 30))
    say("after it:", addresses(reader.find(torrent)), codes(owner))
    owner.stop() if option("overlap", 0) == 0 else None
    switch_on(others[:-1])
    time.sleep(option("overlap", 0))
    owner.stop()
    time.sleep(65)
    if option("back", 0):
        say("before the owner is back:", addresses(founder.find(torrent)))
        all_on(option("back", 0))
        time.sleep(65)
    answers = each(lambda n: n.find(torrent), others + [reader])
    say("65 s after the others are back:", collections.Counter((a[0], *addresses(a)) for a in answers))
    lacking = sum(wanted not in " ".join(addresses(a)) for a in answers)
    if lacking:
        return "%d of %d readers lack %s" % (lacking, len(answers), wanted)


run(main, 400)
