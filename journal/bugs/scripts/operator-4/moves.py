#!/usr/bin/env python3
"""A survey of how soon readers have the new address of an owner that moves --how=restart, live or sleep (for --minutes)."""
from common import *
def main(net, control):
    how = option("how", "restart"); M = option("minutes", 600) * (how == "sleep"); net.minutes, net.program = -M, PRESENT
    hosts = [host(net, "4") for _ in range(11)]; owner, reader, rest = hosts[-1], hosts[1], hosts[:-1]
    link = hosts[0].start("--network", net.file).ready().invite()
    for h in rest[1:]: h.start(link).ready()
    owner.start(link, "--clock-offset=0s")
    if M: step(owner, wall=-60 * M)
    owner.ready(); net.settle(); time.sleep(10); K = key(1); must(owner.put(K, ["/ip4/0.0.0.0/tcp/1"], 86400), "provide")
    if option("torrent", 0): listener = owner.inside(lambda _: socket.create_server(("", 6881))); say(owner.raw("GET", "/announce?info_hash=aaaaaaaaaaaaaaaaaaaa&port=6881&left=0&event=started")); time.sleep(3)
    for round in range(option("rounds", 1)):
        if how == "restart": owner.stop(); option("torrent", 0) == 2 and listener.close()
        if M: owner.pause()
        owner.have(""); closed = time.time()
        if M: each(Node.stop, rest); net.minutes = 0; switch_on(rest); time.sleep(20); step(owner, wall=60 * M, monotonic=-int(time.time() - closed)); time.sleep(option("link", 4))
        owner.ip = ip(77 + round); owner.have("4")
        if how == "restart": owner.start().ready()
        began, last = time.time(), None
        while time.time() < began + option("watch", 100):
            s = owner.status(); f = lambda r, q: [(x["addresses"][0][5:-6], x.get("online")) for x in r.find(K, q)[1].get("records", [])]
            now = dict(codes=codes(owner), role=s.get("role"), plain=f(reader, ""), online=f(reader, "online=true"), own=f(owner, "online=true"), saved=owner.saved([K]))
            if now != last: say("%.0f s" % (time.time() - began), now)
            last = now; time.sleep(1)
run(main)
