#!/usr/bin/env python3
"""An offer for 15 s shares its record with a client's announce, and its node is switched off. The control has no announce."""
import sys
sys.dont_write_bytecode = True
sys.path.insert(0, __import__("os").environ["LANTERNWAY_BUGS"] + "/calling")
from common import *


import urllib.parse


def announce(node, torrent, event):
    code, body = node.raw("GET", "/announce?info_hash=%s&peer_id=-XX0000-aaaaaaaaaaaa&port=6881&left=0&uploaded=0&downloaded=0&compact=1&event=%s"
                          % (urllib.parse.quote(bytes.fromhex(torrent)), event))
    if code != 200 or b"failure" in body or b"warning" in body:
        raise Setup("the announce got %d %s" % (code, body))


def main(net, control):
    nodes = net.grow(11)
    net.settle()
    owner, reader, k = nodes[5], nodes[6], key("film")[:40]
    client = socket.create_server(("0.0.0.0", 6881))
    if not control:
        announce(owner, k, "started")
        wait(lambda: owner.saved([k]), 60, "the announce to be saved")
    save(owner, k, [address("brief")], ttl=15, renew=False)
    w, has = Watch(reader, "/v1/providers/%s?watch=true" % k), lambda page: address("brief") in json.dumps(page)
    wait(lambda: has(w.last()), 10, "the first page")
    owner.kill()
    time.sleep(15 + 75)
    say("the watch:", has(w.last()), "a lookup:", has(reader.find(k)[1]))
    if has(w.last()):
        return "75 s after the offer ran out, the watch still shows its address"


run(main, 400)
