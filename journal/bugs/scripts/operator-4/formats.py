#!/usr/bin/env python3
"""A survey: an owner's backup of --from=COMMIT is restored at another address, after changes under both releases and --hours of time.
All other folders are upgraded in place, or with --all-move=1 at new addresses too. --alone=1 starts the restored owner before the rest."""
from common import *
def main(net, control):
    old = option("from", "29c9538"); use(build(net, old)); H = option("hours", 0)
    clock = lambda h: setattr(net, "flags", ["--clock-offset=%dh" % h])
    clock(-H); nodes = net.grow(12); net.settle(); owner, reader, other, gone = nodes[-4:]
    want, N = {}, 4
    def do(name, *a, who=owner, ttl=86400, renew=True):
        for j in range(N):
            k = key((name, j)); r = who.put(k, list(a), ttl, renew) if a else who.withdraw(k)
            if r[0] != 200: say(name, r)
        want[name] = a
    A, Z = address, lambda p: "/ip4/0.0.0.0/tcp/%d" % p
    for name in "same", "oldupd", "oldwd", "newupd", "newwd", "wd", "wd-oldback", "wd-newback", "oldonce", "newonce", "oldttl", "oldadd", "oldless": do(name, A(1), Z(1))
    do("fixed", "/ip4/%s/tcp/5" % owner.ip); do("tofixed", Z(5)); do("oldshort", A(1)); do("oldfixed", Z(5))
    do("once", A(1), renew=False, ttl=172000); do("once-oldrenew", Z(1), renew=False); do("once-newrenew", Z(1), renew=False); do("gone", A(9), who=gone, ttl=172000)
    for name in "wd", "wd-oldback", "wd-newback": do(name)
    def look(label, *readers):
        for r in readers:
            bad = {}
            for name, a in want.items():
                for x in each(lambda j: r.find(key((name, j))), range(N)):
                    if (x[0], addresses(x)) != (200 if a else 404, sorted(s.replace("0.0.0.0", owner.ip) for s in a)): bad.setdefault((name, x[0], *addresses(x)), []).append(1)
            say(label, "reader", r.i, {k: len(v) for k, v in bad.items()} or "right")
    look("first", reader); gone.stop(); nodes.remove(gone)
    owner.stop(); owner.backup(); shutil.rmtree(owner.data + ".old/held", ignore_errors=True); owner.start().ready(); time.sleep(3)
    do("oldupd", A(2), Z(2)); do("oldwd"); do("wd-oldback", Z(3)); do("oldonce", A(4), renew=False, ttl=172000); do("oldttl", A(1), Z(1), ttl=172000); do("oldnew", A(5), ttl=172000)
    do("oldadd", A(1), Z(1), Z(7)); do("oldless", Z(1)); do("once-oldrenew", Z(1), ttl=172000); do("oldfixed", "/ip4/%s/tcp/5" % owner.ip)
    look("old", reader); each(Node.kill, nodes); use(PRESENT)
    if option("all-move", 0):
        for n in nodes:
            if n is not owner: n.ip = ip(100 + n.i)
    lost = option("lost-before", 0)
    net.settle(net.grow([n for n in nodes if not (lost and n is owner)]), share=.7); time.sleep(10); look("upgraded", reader, other)
    if not lost:
        do("newupd", A(2), Z(2)); do("newwd"); do("wd-newback", Z(3)); do("newonce", A(4), renew=False, ttl=172000); do("newnew", A(5), ttl=172000); do("once-newrenew", Z(1), ttl=172000); do("tofixed", "/ip4/%s/tcp/5" % owner.ip)
        look("new", reader)
    owner.kill(); owner.restore(); owner.ip = ip(77); rest = [n for n in nodes if n is not owner]
    if H or option("alone", 0): each(Node.stop, rest); clock(0)
    if option("alone", 0): owner.start().ready(); time.sleep(40)
    net.grow([n for n in nodes if not n.process]); fresh = net.grow(1)[0]
    for t in 65, 45:
        time.sleep(t); look("restored", reader, fresh); say(codes(owner))
    lib = {p["key"][-64:]: p for p in owner.call("GET", "/v1/library?limit=1000")[1]["publications"]}
    for name in want: say(name, {k: v for k, v in lib.get(key((name, 0)), {}).items() if k in ("addresses", "saved", "renew", "expires", "withdrawn")})
    say([l for l in open(owner.data + ".log") if "level=INFO" not in l][:5])
run(main)
