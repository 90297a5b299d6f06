#!/usr/bin/env python3
"""A survey: a library of --from=COMMIT, large enough to be packed, is backed up, renewed, upgraded, changed, and restored at another address."""
from common import *
def main(net, control):
    use(build(net, option("from", "29c9538"))); N = option("keys", 1500)
    def clock(h): net.flags = ["--upload-cap=0", "--clock-offset=%dh" % h]
    clock(-30); nodes = net.grow(10); net.settle(); owner, reader = nodes[-2:]; keys = [key(i) for i in range(N)]; want = {}
    def give(ks, *a):
        owner.batch(ks, **(dict(addresses=list(a), ttl_seconds=86400) if a else dict(withdraw=True))); want.update({k: a for k in ks})
        wait(lambda: owner.saved(ks) == len(ks), 200, "saving", 2)
    def look(label):
        bad = collections.Counter()
        for i, x in zip(range(0, N, 3), each(reader.find, keys[::3], 16)):
            a = want[keys[i]]
            if (x[0], addresses(x)) != (200 if a else 404, sorted(s.replace("0.0.0.0", owner.ip) for s in a)): bad[(i // 100, x[0], *addresses(x))] += 1
        say(label, dict(bad) or "right", owner.saved(keys), codes(owner)); return bad
    give(keys, "/ip4/0.0.0.0/tcp/1"); give(keys[:100]); owner.stop(); owner.backup(); each(Node.stop, nodes)
    clock(-14); owner.ip = ip(66); net.settle(net.grow(nodes), share=.7); time.sleep(40); look("renewed"); each(Node.stop, nodes)
    use(PRESENT); net.settle(net.grow(nodes), share=.7); time.sleep(10); look("upgraded")
    give(keys[100:200]); give(keys[200:300], "/ip4/0.0.0.0/tcp/2"); give(keys[:50], address(3)); look("changed"); each(Node.stop, nodes)
    owner.restore(); owner.ip = ip(77)
    for h in 0, 20:
        clock(h); net.settle(net.grow(nodes), share=.7)
        for _ in range(3):
            time.sleep(30)
            if not look("restored, %d h" % h): break
        each(Node.stop, nodes)
run(main)
