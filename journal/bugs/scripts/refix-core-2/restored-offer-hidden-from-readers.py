#!/usr/bin/env python3
"""Among 10 members, a user provides a torrent and backs up. Ten days later a client announces it, and readers look it up.
The disk fails, and three days later the backup is restored, with all members on. --control leaves out the restore. It needs members.py beside it."""
import sys, urllib.parse
sys.dont_write_bytecode = True
from members import *


def main(net, control):
    founder, torrent = found(net), key(1)[:40]
    link = founder.invite()
    *readers, owner = [founder] + [join(net, link) for _ in range(9)]
    net.settle()
    wait(lambda: taken(owner.put(torrent, [address(1)], 86400)), 60, "the offer")
    later(net, 14400)
    owner.backup()
    net.settle(switch_on(net.nodes))
    owner.raw("GET", "/announce?info_hash=%s&peer_id=-XX0000-aaaaaaaaaaaa&port=6881&left=0&uploaded=0&downloaded=0&numwant=0"
              % urllib.parse.quote(bytes.fromhex(torrent), safe=""))
    wait(lambda: all("/6881" in " ".join(addresses(n.find(torrent))) for n in readers[:5]), 60, "the announce")
    later(net, 3 * 1440)
    control or owner.restore()
    net.settle(switch_on(readers))
    net.settle(readers + switch_on([owner]))
    wait(lambda: owner.saved([torrent]), 90, "the offer to be saved again")
    time.sleep(62)
    answers = each(lambda n: n.find(torrent), readers)
    say("the first five have read the key before:", [(a[0], *addresses(a)) for a in answers], answers[0][1].get("detail"), codes(owner))
    lacking = sum(address(1) not in addresses(a) for a in answers)
    if lacking:
        return "a minute after the offer was saved, %d of %d readers do not get it" % (lacking, len(readers))


run(main, 400)
