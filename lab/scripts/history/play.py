"""A history from its first node to its last list."""

import datetime
import json
import sys
import time
from pathlib import Path

import harness
from harness import Gang, Node, each, say
from harness.tools import background

from .clients import path_of
from .faults import Faults
from .visitors import Visitors

Slot = tuple[Node, str]  # An owner and one of its keys


class Play(Faults, Visitors):
    def play(self) -> None:
        slots, changing = self.publish(self.found())
        self.offer_load(slots, changing)
        if not self.options.control:
            background(self.churn)
        time.sleep(30)
        for name in self.options.faults:
            if not self.options.control:
                self.fault(name)
            time.sleep(self.options.calm)
            self.invite()
        self.finish()

    def verdicts(self) -> list[str]:
        """Returns what is broken, beside what the judge finds."""
        return []

    def found(self) -> list[Node]:
        net, o = self.net, self.options
        net.admit_light_clients()
        nodes = [net.new() for _ in range(o.nodes)]
        self.hidden = set(nodes[-max(o.nodes // 10, 1) :])
        net.replies_only(self.hidden)
        for node, size in zip(self.random.sample(nodes, len(o.libraries)), o.libraries):
            self.libraries[node] = [harness.key(f"library{node.i}-{i}") for i in range(size)]
        self.gang = Gang(net).mint(50, self.big[0], o.bits) if o.liars else None
        liars = self.gang.liars if self.gang else []
        blocked = net.block_share(o.blocked, self.random, o.nodes + 150, liars)
        self.note(
            "network", id=net.id.hex(), blocked=blocked, big=self.big, liars=liars, seed=o.seed, words=sys.argv[1:]
        )
        for node in nodes[:4]:
            self.start(node, "new")
        each(lambda node: self.start(node, "new"), nodes[4:], 4)
        if o.mix:  # Only those of its own IP version are a node's contacts.
            net.settle(self.members(), 90, 0.1)
        else:
            net.settle(self.members(), share=0.7)
        return nodes

    def publish(self, nodes: list[Node]) -> tuple[list[Slot], list[Slot]]:
        """Saves the first records, and lets the liars in. Returns the slots to watch, and those that are to change."""
        r = self.random

        def save(slots: list[Slot]) -> None:
            for node, key in slots:
                self.write(node, key, first=True)

        owners = [r.sample(nodes, min(n, len(nodes))) for n in (14, 26, 45)]
        crowds = [[(node, key) for node in some] for key, some in zip(self.big, owners)]
        each(save, [crowd[:12] for crowd in crowds])  # The seniors come before any liar.
        self.lie()
        time.sleep(10)
        if self.options.loss:
            self.net.lose(self.options.loss)
        for node in self.libraries:
            self.soon(self.shelve, node, True)
        self.pointers = [(node, f"pointer/{node.peer}/list/{i}") for i, node in enumerate(r.choices(nodes, k=30))]
        slots = [(r.choice(nodes), key) for key in self.keys] + self.pointers
        each(lambda slot: save([slot]), slots + [slot for crowd in crowds for slot in crowd[12:]], 16)
        say("saved the first records")
        changing = slots[len(slots) // 4 :] + [slot for crowd in crowds for slot in crowd[6:]]
        return slots, changing + [(node, key) for node, keys in self.libraries.items() for key in keys[:10]]

    def offer_load(self, slots: list[Slot], changing: list[Slot]) -> None:
        r, o, hot = self.random, self.options, self.big[self.options.hot_key]
        self.invite()
        self.invite_visitors()
        for _ in range(o.watches):
            key = r.choice(self.big) if r.random() < 0.15 else r.choice(slots)[1]
            background(self.watch, r.choice(self.net.nodes[: o.nodes]), key)
        self.often(o.rate, self.read)
        self.often(o.hot * 0.1, lambda: self.read(key=hot))
        self.often(o.hot * 0.9, lambda: r.choice(self.net.nodes).raw("GET", path_of(hot)))
        self.often(o.crowd, self.crowd)
        self.often(o.bulks, self.bulk)
        self.often(o.lights, self.light)
        self.often(o.writes, lambda: self.write(*r.choice(changing)))
        self.often(len(self.libraries) / 40, self.shelve)

    def finish(self) -> None:
        """Looks up every key once more, and records what each node holds and provides."""
        self.ending = True
        every, readers = self.keys + [key for keys in self.libraries.values() for key in keys], self.share(1)
        each(lambda i: self.bulk(readers[i], every[i :: len(readers)]), range(len(readers)), 12)
        self.over = True
        self.pool.shutdown()
        each(lambda node: self.held(node, "end"), readers, 8)
        each(self.listing, readers, 8)
        self.note("end")
        self.proofs()
        with self.lock:
            self.file.close()
        time.sleep(6)  # The last churn may still start a node.
        self.net.close()

    def proofs(self) -> None:
        """Adds what --receipts has written: every version that was saved, with those of renewals and lists."""
        lots: dict[str, int] = {}
        for node in self.net.nodes:
            path = Path(node.data + ".receipts")
            for line in path.read_bytes().splitlines() if path.exists() else []:
                try:
                    proof = json.loads(line)
                except ValueError:
                    continue  # A kill has torn it.
                for receipt in (c for c in proof["receipts"] if c.get("lot")):
                    if receipt["lot"] not in lots:
                        lots[receipt["lot"]] = len(lots) + 1
                        self.note("lot", n=len(lots), bytes=receipt["lot"])
                    receipt["lot"] = lots[receipt["lot"]]
                at = datetime.datetime.fromisoformat(proof["at"]).timestamp()
                self.note("proof", node=node.i, at=at, signed=proof["signed"], receipts=proof["receipts"])
