#!/usr/bin/env python3
"""A survey for a build with small zones, as "make zones" makes one but with maxZone, minZone = 150, 60. It can give only leads.
The network grows from one zone to several, a backup from before is restored elsewhere, and all restart on old or empty disks."""
from common import *
def main(net, control):
    plain = Member.start; Member.start = lambda n, *flags: plain(n, "--upload-cap=0", *flags)
    founder = found(net); link = founder.invite(); grow = lambda n, link: each(lambda m: m.start(link).ready(), [member(net) for _ in range(n)], 4)
    first = grow(60, link); net.settle(); owner, gone, reader = first[-3:]; want = {}
    def do(who, group, *a):
        keys = [key((group, j)) for j in range(40)]; want[group] = a
        got = collections.Counter(each(lambda k: (who.put(k, list(a)) if a else who.withdraw(k))[0], keys, 4))
        if set(got) != {200}: say(group, got)
    def look(label, *readers):
        for r in readers:
            todo, bad = [(g, j) for g in want for j in range(40)], collections.Counter()
            for (g, j), x in zip(todo, each(lambda t: r.find(key(t)), todo, 6)):
                if (x[0], addresses(x)) != (200 if want[g] else 404, sorted(s.replace("0.0.0.0", owner.ip) for s in want[g])): bad[(g, x[0], *addresses(x))] += 1
            say(label, r.i, dict(bad) or "right", r.status().get("contacts"), codes(r))
    for g in "same", "upd", "wd": do(owner, g, "/ip4/0.0.0.0/tcp/1")
    do(gone, "gone", address(1)); gone.stop()
    for n in owner, founder, *first[:10]: n.stop(); n.backup(); n.start().ready()
    look("one zone", reader); late = grow(option("more", 280), link); say("grown"); time.sleep(60); look("grown", reader, late[-1])
    do(owner, "upd", address(2)); do(owner, "wd"); time.sleep(5)
    for i, n in enumerate([owner, founder, *first[:10]]): n.kill(); n.restore(); n.ip = ip(400 + i); n.start().ready()
    look("restored", founder, first[0]); time.sleep(60); look("restored +60", owner, founder, reader, late[-1])
    late[0].stop(); late[0].wipe(); late[0].start(late[5].invite()).ready(); look("identity only", late[0])
    everyone = net.up(); later(net, 30); each(lambda n: n.start().ready(), everyone, 4); look("morning", reader, late[-1]); time.sleep(60); look("morning +60", owner, reader, late[-1])
    say(collections.Counter(each(Node.role, everyone)))
run(main)
