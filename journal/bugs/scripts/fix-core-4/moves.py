#!/usr/bin/env python3
"""A survey. A founder whose two friends are behind routers restarts at another address."""
from common import *
def main(net, control):
    f = found(net); link = f.invite()
    a, b = [join(net, link, True) for _ in range(2)]
    time.sleep(8)
    say(a.put(key(1), [address(1)])[1].get("findable"), f.put(key(2), [address(2)])[1].get("findable"), taken(f.set("p", "v1")), taken(a.set("p", "v1")))
    def survey(ns):
        for n in ns:
            def t(x):
                t0 = time.time(); r = x(); return r, round(time.time() - t0, 1)
            say(n.i, n.role(), codes(n), n.raw("GET", "/healthz")[0], each(t, [lambda: n.find(key(9))[0], lambda: (lambda r: (r[0], r[1].get("next")))(n.find(key(1))),
              lambda: n.command("find", key(1))[::2], lambda: n.command("find", key(9))[0], lambda: n.command("status", "--check")[0], lambda: taken(n.put(key((n.i, time.time())), [address(3)])),
              lambda: taken(n.set("p", str(time.time()))), lambda: taken(n.set("new%d" % time.time(), "x")), lambda: n.get(a, "p")[0],
              lambda: n.raw("GET", "/announce?info_hash=aaaaaaaaaaaaaaaaaaaa&peer_id=bbbbbbbbbbbbbbbbbbb%d&port=6881&left=0" % n.i)]))
    survey([f, a])
    f.stop()
    if not control: f.ip = ip(90)
    f.start().ready()
    link = f.command("invite", "--host", f.ip)[1].strip()
    for n in a, b: n.stop(); n.start(link).ready()
    time.sleep(10); survey([f, a])
    c = join(net, link); time.sleep(20); survey([f, a, c])
    time.sleep(65); survey([f, a, c])
    later(net, 49 * 60); switch_on([f]); switch_on([a, b, c]); time.sleep(25); survey([f, a, c])
run(main)
