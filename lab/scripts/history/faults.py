"""What befalls a history's nodes. A fault lasts 15 to 45 s, unless its line says otherwise."""

import threading
import time
from contextlib import contextmanager
from typing import Callable, Iterator

import harness
from harness import Node, clocks, each, say
from harness.disks import Disk
from harness.homes import Home
from harness.net import ips
from harness.tools import Mend

from .clients import Clients

# "Holders" are 12 to 22 members around a popular key.
FAULTS = {
    "kill": "holders are killed, and return",
    "old": "holders return on old disks",
    "empty": "holders return with only their identities",
    "all": "all nodes are killed, and return",
    "move": "a third restart at once on other ports",
    "owners": "the libraries' owners and six others restart at once, most on old disks",
    "exodus": "up to a third leave for good",
    "wave": "half as many again join, liars first",
    "pause": "holders are paused",
    "starve": "holders run for a moment every few seconds",
    "cut": "a half or a quarter are cut off, for 30 s more",
    "bridged": "30 to 45% are cut off for 60 s, and the liars answer on both sides",
    "swap": "a quarter are off for 40 s, and return as such a partition begins",
    "sole": "all restart on backups but one, who is slow for 60 s",
    "shift": "half are off for 65 s, and return for 60 s beside only one of the others, who is slow",
    "deaf": "a sixth hear nothing, for 30 s more",
    "loss": "60% of all datagrams are lost",
    "late": "honest nodes' datagrams take --late seconds",
    "thin": "a third can send only 12 kB a second",
    "squeeze": "all nodes have the least upload cap",
    "rush": "the same, with --rush lookups a second and a tenth as many writes",
    "power": "holders and a library's owner lose power, and what they had not synced",
    "blackout": "all nodes do",
    "full": "such members' disks fill up",
    "stall": "their disks take no write",
    "dead": "their disks give EIO while they run on, until a reboot",
    "suspend": "a third and a library's owner sleep for 30 to 50 s",
    "night": "they sleep for --night seconds",
    "step": "their clocks are wrong by minutes to months for 30 to 50 s, and they get no calls",
    "renumber": "they get new IP addresses; needs --mix",
    "switch": "they change their IP versions; needs --mix",
    "restart": "the busy node is killed, and returns; needs --busy",
}
# The promises of freshness and of success bind under these. The other faults are outages.
STRAINS = {"move", "exodus", "wave", "starve", "late", "thin", "squeeze", "rush", "night"}
WITH_NEWCOMERS = {"kill", "old", "empty", "pause", "cut", "late"}


def disk_of(node: Node) -> Disk:
    assert isinstance(node.disk, Disk)
    return node.disk


class Faults(Clients):
    def fault(self, name: str) -> None:
        self.name, self.lasts = name, self.random.uniform(15, 45)
        getattr(self, "fault_" + name)()
        self.lie()

    @contextmanager
    def striking(self, nodes: list[Node]) -> Iterator[list[Node]]:
        """Records the present fault's beginning and end."""
        say(self.name, len(nodes), f"nodes for {self.lasts:.0f} s")
        self.note("fault", name=self.name, outage=self.name not in STRAINS, nodes=[n.i for n in nodes])
        if self.name in WITH_NEWCOMERS:
            threading.Timer(5, self.join, [self.options.newcomers]).start()
        yield nodes
        self.note("mend", name=self.name)
        self.taken.difference_update(nodes)

    @contextmanager
    def outage(self, name: str, nodes: list[Node]) -> Iterator[None]:
        """Records one part of a longer fault, under a name that the judge knows."""
        say(self.name + ":", name, len(nodes), "nodes")
        self.note("fault", name=name, outage=True, nodes=[n.i for n in nodes])
        yield
        self.note("mend", name=name)

    def share(self, divisor: int, near: str | None = None) -> list[Node]:
        return self.take(len(self.usable) // divisor, near)

    def holders(self) -> list[Node]:
        return self.take(self.random.randint(12, 22), self.random.choice(self.big))

    def an_owner(self) -> list[Node]:
        return self.take(1, among=self.libraries)

    def join(self, n: int, gap: float = 0.05) -> None:
        """Newcomers look up and publish at once."""

        def one(at: int) -> None:
            time.sleep(at * gap)
            self.start(nodes[at], "new")
            key = harness.key(f"newcomer{nodes[at].i}")
            self.keys.append(key)
            self.soon(self.read, nodes[at])
            self.soon(self.write, nodes[at], key, True)

        with self.lock:
            nodes = [self.net.new() for _ in range(n)]
        each(one, range(n), max(n, 1))

    def churn(self) -> None:
        """Single nodes are copied, replaced or restarted all the while."""
        while True:
            time.sleep(self.random.expovariate(1 / self.options.churn))
            if self.over:
                return
            for node in self.take(1):
                self.befall(node, self.random.choice(["same", "same", "old", "empty", "copy", "copy", "leave", "port"]))
                self.taken.discard(node)

    def befall(self, node: Node, what: str) -> None:
        if what == "copy":
            self.copy(node)
            return
        self.kill(node)
        if what == "leave":
            self.join(1)
            return
        time.sleep(self.random.uniform(0, 5))
        node.port += what == "port"
        self.start(node, "same" if what == "port" else what)
        self.soon(self.read, node)

    def change_libraries(self, nodes: list[Node]) -> None:
        for node in nodes:
            if node in self.libraries:
                self.soon(self.shelve, node)

    # Processes

    def backed_up(self, nodes: list[Node]) -> list[Node]:
        each(self.copy, nodes, 4)
        self.change_libraries(nodes)
        time.sleep(20)
        return nodes

    def restart(self, nodes: list[Node], off: float, *disks: str, new_port: bool = False) -> None:
        with self.striking(nodes):
            each(self.kill, nodes)
            time.sleep(off)
            for node in nodes:
                node.port += new_port
            each(lambda node: self.start(node, self.random.choice(disks)), nodes)

    def fault_kill(self) -> None:
        self.restart(self.holders(), self.lasts, "same")

    def fault_old(self) -> None:
        self.restart(self.backed_up(self.holders()), self.lasts, "old")

    def fault_empty(self) -> None:
        self.restart(self.holders(), self.lasts, "empty")

    def fault_all(self) -> None:
        self.restart(self.share(1), self.lasts, "same")

    def fault_move(self) -> None:
        self.restart(self.share(3), 0, "same", new_port=True)

    def fault_owners(self) -> None:
        self.restart(self.backed_up(self.take(9, among=self.libraries) + self.take(6)), 0, "old", "old", "same")

    def fault_exodus(self) -> None:
        with self.striking(self.take(min(24, len(self.usable) // 3), self.random.choice(self.big))) as nodes:
            self.random.shuffle(nodes)
            each(self.kill, nodes[3:])

    def fault_wave(self) -> None:
        with self.striking([]):
            coming = self.options.wave or len(self.usable) // 2
            self.lie(coming)
            self.join(coming, gap=0.2)

    def fault_pause(self) -> None:
        with self.striking(self.holders()) as nodes:
            self.pause(nodes)
            time.sleep(self.lasts)
            self.resume(nodes)

    def fault_starve(self) -> None:
        def cycle(node: Node) -> None:
            while time.time() < end:
                self.pause([node])
                time.sleep(self.random.uniform(1, 3))
                self.resume([node])
                time.sleep(0.1)

        with self.striking(self.holders()) as nodes:
            end = time.time() + self.lasts
            each(cycle, nodes)

    # The network

    def impair(self, nodes: list[Node], how: Callable[[list[Node]], Mend], longer: int = 0) -> None:
        with self.striking(nodes):
            mend = how(nodes)
            time.sleep(self.lasts + longer)
            mend()

    def fault_cut(self) -> None:
        r = self.random
        self.impair(self.share(r.choice([2, 4]), r.choice([r.choice(self.big), None])), self.net.cut, 30)

    def fault_deaf(self) -> None:
        self.impair(self.share(6), lambda nodes: self.net.drop("ip daddr " + ips(nodes)), 30)

    def fault_loss(self) -> None:
        self.impair([], lambda _: self.net.lose(60))

    def fault_late(self) -> None:
        self.impair([], lambda _: self.net.delay(self.options.late, "ip saddr 198.18.0.0/16 ip daddr 198.18.0.0/16"))

    def fault_thin(self) -> None:
        self.impair(self.share(3), lambda nodes: self.net.thin(nodes, 12))

    def fault_squeeze(self) -> None:
        with self.striking(self.share(1)) as nodes:
            self.cap(nodes, 20)
            time.sleep(self.lasts)
            self.cap(nodes, self.options.cap)

    def fault_rush(self) -> None:
        with self.striking(self.share(1)) as nodes:
            slots = [(node, key) for node in nodes for key in self.keys[-3:]]
            self.cap(nodes, 20)
            end = time.time() + self.lasts
            while time.time() < end:
                for _ in range(10):
                    self.soon(self.read)
                self.soon(self.write, *self.random.choice(slots))
                time.sleep(10 / self.options.rush)
            self.cap(nodes, self.options.cap)

    # A sole holder, and the census

    @contextmanager
    def everyone(self) -> Iterator[list[Node]]:
        """Takes all nodes, with the members first."""
        nodes = sorted(self.share(1), key=lambda node: node in self.hidden)
        yield nodes
        self.taken.difference_update(nodes)

    def switch_off(self, nodes: list[Node], seconds: int) -> None:
        with self.outage("kill", nodes):
            each(self.kill, nodes)
            time.sleep(seconds)

    def return_beside_first(self, nodes: list[Node], early: int, disk: str) -> None:
        """All go off. So many return, of whom the first is slow and on its own disk, and then the rest."""
        sole = nodes[0]
        with self.outage("all", nodes):
            each(self.kill, [node for node in nodes if node in self.usable])
            mend = self.net.slow([sole], self.random.uniform(0.8, 2.5))
            each(lambda node: self.start(node, "same" if node is sole else disk), nodes[:early])
            time.sleep(60)
            mend()
            each(self.start, nodes[early:])

    def fault_sole(self) -> None:
        with self.everyone() as nodes:
            each(self.copy, nodes[1:], 4)
            time.sleep(65)
            self.return_beside_first(nodes, len(nodes), "old")

    def fault_shift(self) -> None:
        with self.everyone() as nodes:
            self.switch_off(nodes[1 : len(nodes) // 2], 65)
            self.return_beside_first(nodes, len(nodes) // 2, "same")

    def bridge(self, nodes: list[Node], returning: list[Node]) -> None:
        side = nodes[: round(len(nodes) * self.random.uniform(0.3, 0.45))]
        a, b = ips(side), ips(node for node in self.net.nodes if node not in side)
        with self.outage("cut", side):
            mend = self.net.drop(f"ip saddr {a} ip daddr {b}", f"ip saddr {b} ip daddr {a}")
            each(self.start, returning)
            time.sleep(60)
            mend()

    def fault_bridged(self) -> None:
        with self.everyone() as nodes:
            self.bridge(nodes, [])

    def fault_swap(self) -> None:
        with self.everyone() as nodes:
            off = nodes[-len(nodes) // 4 :]
            self.switch_off(off, 40)
            self.bridge(nodes, off)

    # Disks

    def lose_power(self, nodes: list[Node]) -> None:
        with self.striking(nodes):
            self.change_libraries(nodes)
            time.sleep(self.random.uniform(0.2, 2))
            each(lambda node: self.kill(node, power=True), nodes, 64)
            time.sleep(self.lasts)
            each(self.start, nodes)

    def hinder(self, switch: Callable[[Disk, bool], None]) -> None:
        with self.striking(self.an_owner() + self.holders()) as nodes:
            each(lambda node: switch(disk_of(node), True), nodes)
            time.sleep(self.lasts)
            each(lambda node: switch(disk_of(node), False), nodes)

    def fault_power(self) -> None:
        self.lose_power(self.an_owner() + self.holders())

    def fault_blackout(self) -> None:
        self.lose_power(self.share(1))

    def fault_full(self) -> None:
        self.hinder(Disk.fill)

    def fault_stall(self) -> None:
        self.hinder(Disk.stall)

    def fault_dead(self) -> None:
        def reboot(node: Node) -> None:
            self.end(node)
            disk_of(node).reboot()
            self.start(node)

        with self.striking(self.an_owner() + self.holders()) as nodes:
            each(lambda node: disk_of(node).unplug(), nodes)
            time.sleep(self.lasts)
            each(reboot, nodes)

    # Laptops

    def laptops(self) -> list[Node]:
        return self.an_owner() + self.share(3, self.random.choice(self.big))

    def close_lids(self, nodes: list[Node], seconds: float) -> float:
        """Returns when they were closed."""
        self.usable.difference_update(nodes)
        self.pause(nodes)
        closed = time.time()
        time.sleep(seconds)
        return closed

    def open_lids(self, nodes: list[Node], how: Callable[[Node], None]) -> None:
        for node in nodes:
            how(node)
            self.note("resume", node=node.i)
            self.usable.add(node)
            for _ in range(6):
                self.soon(self.read, node)

    def fault_suspend(self) -> None:
        self.lasts = self.random.uniform(30, 50)
        with self.striking(self.laptops()) as nodes:
            closed = self.close_lids(nodes, self.lasts)
            self.open_lids(nodes, lambda node: clocks.wake(node, closed))

    def fault_night(self) -> None:
        """Only the waking counts as a fault, so every promise binds the others all night."""
        nodes, self.lasts = self.laptops(), self.options.night
        closed = self.close_lids(nodes, self.lasts)
        with self.striking(nodes):
            self.open_lids(nodes, lambda node: clocks.wake(node, closed))

    def fault_step(self) -> None:
        """While a node's clock is wrong, the history has it as paused."""
        r, self.lasts = self.random, self.random.uniform(30, 50)
        with self.striking(self.laptops()) as nodes:
            self.usable.difference_update(nodes)
            steps = {node: r.choice([-1, 1]) * r.choice([700, 3600, 86400 * 3, 86400 * 400]) for node in nodes}
            for node in nodes:
                self.note("pause", node=node.i, step=steps[node])
                clocks.step(node, steps[node])
            time.sleep(self.lasts)
            self.open_lids(nodes, lambda node: clocks.step(node, -steps[node]))

    def relocate(self, *versions: str | None) -> None:
        with self.striking(self.laptops()) as nodes:
            for node in nodes:
                assert isinstance(node, Home)
                node.move(self.random.choice(versions))
                self.note("moved", node=node.i, has=node.has)

    def fault_renumber(self) -> None:
        self.relocate(None)

    def fault_switch(self) -> None:
        self.relocate("4", "6", "46")
