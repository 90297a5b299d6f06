#!/usr/bin/env python3
"""A survey. Owners with a tracker's lease and an offer for once have their clocks stepped. It prints the minutes that readers see left."""
from common import *
import calendar
def main(net, control):
    f = found(net); link = f.invite()
    stories = ["", "-480", "-480 480", "480 -480", "-7200 7200", "7200 -7200", "-7200 r", "-480 r", "-480 a r", "-7200 a 7200", "-7200 a r", "-1700000000 1700000000", "-1700000000 a r", "7200 a -7200", "7200 a r", "-7200 7200 k", "-480 a 480", "-30 -30 -30 90"]
    ns = [join(net, link) for _ in stories]; [join(net, link) for _ in range(22)]; net.settle(); time.sleep(8)
    def left(k):
        a = f.find(k); return a[0], [round((calendar.timegm(time.strptime(r["expires"][:19], "%Y-%m-%dT%H:%M:%S")) - time.time()) / 60) for r in a[1].get("records", [])]
    def story(p):
        n, s = p; h, port = "%020d" % n.i, [6881]
        def announce():
            port[0] += 1; n.raw("GET", "/announce?info_hash=%s&peer_id=bbbbbbbbbbbbbbbbbbbb&port=6881&left=0" % h, None, 12)
        announce(); n.put(key(h), [address(1)], 1200, False); time.sleep(3); was = left(h.encode().hex())
        for w in s.split():
            if w == "a": announce()
            elif w in "rk": (n.stop if w == "r" else n.kill)(); n.start().ready()
            else: step(n, int(w))
            time.sleep(12)
        time.sleep(45); mid = left(h.encode().hex())
        n.stop(); n.ip = ip(100 + n.i); n.start().ready(); time.sleep(35)
        say("%-26s" % s, was, mid, "after a move", left(h.encode().hex()), addresses(f.find(h.encode().hex())), "once", left(key(h)))
    each(story, list(zip(ns, stories)))
run(main)
