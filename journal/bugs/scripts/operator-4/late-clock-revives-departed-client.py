#!/usr/bin/env python3
"""A board without a battery is switched off while its client seeds, and the client never comes back. Three days later it boots with
the time at which it stopped, and its clock is put right 15 s after the node has started. --control has the clock right at the start.
The node's clock begins behind the machine's, so that the kernel's timestamps are right once it has been set."""
from common import *

AWAY = 3 * 24 * 60


def main(net, control):
    net.minutes, net.program = -AWAY, PRESENT
    hosts = [host(net, "4") for _ in range(10)]
    board, reader, torrent = hosts[-1], hosts[1], b"a" * 20
    link = hosts[0].start("--network", net.file).ready().invite()
    for h in hosts[1:]:
        h.start(link).ready()
    net.settle()
    client = board.inside(lambda _: socket.create_server(("", 6881)))
    board.raw("GET", "/announce?info_hash=%s&port=6881&left=0&event=started" % torrent.decode())
    wait(lambda: reader.find(torrent.hex())[0] == 200, 30, "the announce")
    time.sleep(3)
    board.kill()
    client.close()
    later(net, AWAY)
    net.settle(switch_on(hosts[:-1]), share=0.7)
    wait(lambda: reader.find(torrent.hex())[0] == 404, 60, "the record to be gone")
    board.start()
    if not control:
        step(board, wall=-60 * AWAY)
    board.ready()
    time.sleep(15)
    if not control:
        step(board, wall=60 * AWAY)
    time.sleep(70)
    answer = reader.find(torrent.hex(), "online=true")
    if answer[0] == 200:
        r = answer[1]["records"][0]
        return "a client that left three days ago is given at %s, online=%s, until %s" % (r["addresses"], r.get("online"), r["expires"])
    must(answer, "the lookup", 404)


run(main, 400)
