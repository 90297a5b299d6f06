#!/usr/bin/env python3
"""history/load2.py, judged by all 37 rules of checked/check.py, with a disk for each node and six more faults. Run it from a built checkout.

power     12 to 22 members around a key, and a library's owner, lose power: what they had not synced is gone.
blackout  All nodes do.
full      Such members' disks fill up.
stall     Their disks take no write for a while.
dead      Their disks give EIO while they run on. Then they are rebooted.
rush      --rush lookups a second and a tenth as many writes, while all nodes have the least upload cap.

--crowd reads one key so many times a second, and --bits places the liars' IDs around it.
Half of the kills of single nodes are power cuts too. The checker takes a disk that has lost power for the same disk, so it must have all that was confirmed.
"""
import os, runpy, sys, time
import disks
disks.with_own_mounts()
sys.path.append(os.path.abspath("journal/bugs/scripts/history"))
import check, lib, load
from lib import option, say

assert len(check.RULES) == 37
run, lib.run = lib.run, lambda *_: None
Earlier = runpy.run_path("journal/bugs/scripts/history/load2.py")["Play"]


class Play(Earlier):
    def kill(self, node):
        super().kill(node)
        if getattr(node, "doomed", False) or self.random.random() < 0.5:
            node.doomed = False
            node.unplug()
            node.reboot()
            self.note("unplugged", node=node.i)

    def follow(self, node, process):
        def sample():  # For tracing only: no rule reads it.
            while node.process is process and not self.over:
                status = node.status()
                status and self.note("traffic", node=node.i, role=status.get("role"), sent={why: t["bytes"] for why, t in (status.get("sent") or {}).items()}, held=status.get("held"))
                time.sleep(10)
        lib.threading.Thread(target=sample, daemon=True).start()
        super().follow(node, process)

    def invite(self):
        if not self.link and option("crowd", 0):
            self.often(option("crowd", 0), self.crowd)
        super().invite()

    def crowd(self):
        """Reads the first popular key with explain=true, which makes no spot check and shows whether caches have answered. A quarter are judged."""
        node, key, began = self.random.choice(list(self.usable) or self.net.nodes), self.big[option("hot-key", 0)], time.time()
        code, text = node.raw("GET", "/v1/providers/%s?explain=true" % key)
        if self.random.random() < 0.25:
            a, point = lib.json.loads(text), self.net.point(key)
            places = [(n.position ^ point, n.peer) for n in list(self.usable) if n not in self.hidden] + [(l["position"] ^ point, l["peer"]) for l in self.gang.liars[:self.lying]]
            home = {peer for _, peer in sorted(places)[:30]}
            held = [s["peer"] in home for s in a.get("steps") or [] if s.get("outcome") == "held"]
            self.note("read", how="single", node=node.i, key=key, limit=20, online=False, pages=[load.page_of(code, a, began)], crowd=True, cached=2 * sum(held) < len(held))

    def fault(self, name):
        if name not in ("power", "blackout", "full", "stall", "dead", "rush"):
            return super().fault(name)
        r = self.random
        lasts = r.uniform(15, 45)
        nodes = self.take(len(self.usable)) if name in ("blackout", "rush") else self.take(1, among=self.libraries) + self.take(r.randint(12, 22), r.choice(self.big))
        say(name, len(nodes), "nodes for %.0f s" % lasts)
        self.note("fault", name=name, outage=name != "rush", nodes=[n.i for n in nodes])
        if name in ("power", "blackout"):
            [self.soon(lambda n=n: self.shelve(n)) for n in nodes if n in self.libraries]
            time.sleep(r.uniform(0.2, 2))
            for n in nodes:
                n.doomed = True
            lib.each(self.kill, nodes, 64)
            time.sleep(lasts)
            lib.each(self.start, nodes)
        elif name == "rush":
            slots = [(n, k) for n in nodes for k in self.keys[-3:]]
            lib.each(lambda n: n.call("PUT", "/v1/upload-cap", {"bytes": 20000}), nodes)
            end = time.time() + lasts
            while time.time() < end:
                [self.soon(self.read) for _ in range(10)]
                self.soon(lambda: self.write(*r.choice(slots)))
                time.sleep(10 / option("rush", 200))
            lib.each(lambda n: n.call("PUT", "/v1/upload-cap", {"bytes": option("cap", 100) * 1000}), nodes)
        elif name == "dead":
            lib.each(disks.Machine.unplug, nodes)
            time.sleep(lasts)
            lib.each(lambda n: (Earlier.kill(self, n), n.reboot(), self.start(n)), nodes)
        else:
            switch = disks.Machine.fill if name == "full" else disks.Machine.stall
            lib.each(lambda n: switch(n, True), nodes)
            time.sleep(lasts)
            lib.each(lambda n: switch(n, False), nodes)
        self.note("mend", name=name)
        self.taken.difference_update(nodes)
        self.lie()


def main(net, control):
    disks.machines(net)
    if option("bits", 0):  # As history-2/placed-load.py does
        mint = lib.Gang.mint
        lib.Gang.mint = lambda gang, n: mint(gang, n, key=lib.key("big0"), bits=option("bits", 0))
    return Play(net).play(control)


run(main, 3600)
