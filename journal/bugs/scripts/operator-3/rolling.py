#!/usr/bin/env python3
"""A survey in which members go from 664b5929 to this build a few at a time, while libraries are updated and restored."""
from common import *
def main(net, control):
    old = build(net, "664b5929"); founder = found(net); link = founder.invite(); net.program = old; founder.program = PRESENT
    nodes = [join(net, link) for _ in range(15)]; net.settle(); owners = nodes[0], nodes[-1]
    lib = lambda o: [key((o.i, j)) for j in range(150)]
    for v in range(4):
        for o in owners:
            if v == 2: o.stop(); o.restore(); o.start().ready()
            else: o.batch(lib(o)[:100 if v else 150], addresses=[address(v)]); say(o.set("p", "v%d" % v)[0], o.withdraw(lib(o)[-1 - v])[0])
        time.sleep(25)
        for o in owners:
            for r in founder, nodes[-2]:
                say(v, "owner", o.i, "reader", r.i, dict(collections.Counter((a[0], *addresses(a)) for a in each(r.find, lib(o), 4))), r.get(o, "p")[1].get("value"), o.saved(lib(o)), codes(o))
            if not v: o.stop(); o.backup(); o.start().ready()
        for n in nodes[4 * v:4 * v + 4]:
            n.stop(); n.program = PRESENT; n.start().ready()
    n = nodes[0]; n.stop(); n.program = old; n.start(); time.sleep(8); say("going back", n.process.poll(), codes(n), n.saved(lib(n)), len(n.held()), len(founder.held()))
run(main)
