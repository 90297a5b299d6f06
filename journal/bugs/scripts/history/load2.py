#!/usr/bin/env python3
"""checked/load.py, judged by all rules of check.py, with more faults: suspend, night (--night seconds), step, and with --mix also renumber and switch.
--mix=46,4,6 gives the nodes those IP versions in turn. While a node's clock is wrong, the history has it as paused, and it is given no calls."""
import time
import world
import check, common, lib, load
from lib import option, say


class Judge(check.Judge):
    def rule(self, name, broken, e, *more):
        moves = [m for m in self.events if m["kind"] == "moved" and m["node"] == more[0] and m["at"] < e["at"]] if name == "wrong_address" else []
        if moves:
            port = self.life(more[0], e["began"])["port"]
            broken = moves[-1]["at"] < e["began"] - 75 and more[2] != [["/ip%s/%s/udp/%d" % (v, a, port) for v, a in sorted(moves[-1]["has"].items())]]
        super().rule(name, broken, e, *more)


check.Judge = Judge


class Play(load.Play):
    def start(self, node, disk="same"):
        hasattr(node, "has") and self.note("moved", node=node.i, has=node.has)
        super().start(node, disk)

    def fault(self, name):
        if name not in ("suspend", "night", "step", "renumber", "switch"):
            return super().fault(name)
        r = self.random
        nodes = self.take(1, among=self.libraries) + self.take(len(self.usable) // 3, r.choice(self.big))
        say(name, [n.i for n in nodes])
        name == "night" or self.note("fault", name=name, outage=True, nodes=[n.i for n in nodes])
        if name in ("renumber", "switch"):
            for n in nodes:
                n.move(r.choice(["4", "6", "46"]) if name == "switch" else None)
                self.note("moved", node=n.i, has=n.has)
        else:
            self.usable.difference_update(nodes)
            steps = {n: r.choice([-1, 1]) * r.choice([700, 3600, 86400 * 3, 86400 * 400]) for n in nodes}
            for n in nodes:
                self.note("pause", node=n.i, step=steps[n] * (name == "step"))
                world.step(n, steps[n]) if name == "step" else world.close_lid(n)
            time.sleep(option("night", 2000) if name == "night" else r.uniform(30, 50))
            name == "night" and self.note("fault", name=name, outage=False, nodes=[n.i for n in nodes])
            for n in nodes:
                world.step(n, -steps[n]) if name == "step" else world.open_lid(n)
                self.note("resume", node=n.i)
                self.usable.add(n)
                [self.soon(lambda n=n: self.read(n)) for _ in range(6)]
        self.note("mend", name=name)
        self.taken.difference_update(nodes)


def main(net, control):
    mix = option("mix", "").split(",")
    if mix != [""]:
        world.homes(net, lambda i: "46" if i < 4 else mix[i % len(mix)])
        net.settle = lambda nodes, share, settle=net.settle: settle(nodes, 90, 0.1)  # Only those of its own IP version are a node's contacts.
        common.light_address = lambda: world.ip_batch(["addr add 198.19.254.1/32 dev lo", "addr add 2001:db8:ffff::1/128 dev lo"])
    return Play(net).play(control)


lib.run(main, 3600)
