"""A network of nodes on the namespace's loopback, and what can go wrong between them."""

from __future__ import annotations

import hashlib
import itertools
import json
import os
import random
import subprocess
import sys
import time
from pathlib import Path
from typing import Any, Callable, Iterable, Sequence

from . import nfqueue, records
from .disks import Folder
from .node import Node
from .tools import PROGRAM, Json, Mend, braces, chain, each, ip, need, say, sh, table, wait

NETWORK_FILE = """name = 'test'
salt = '{salt}'
max_lifetime = '48h'
puzzle = 'argon2id'
memory_kib = 8
difficulty = 1
subnet_limit = 2
private = false
bootstrap = []
"""


def ips(nodes: Iterable[Node]) -> str:
    return braces(n.ip for n in nodes)


class Net:
    def __init__(self, folder: str):
        self.folder, self.file = folder, folder + "/network.toml"
        self.nodes: list[Node] = []
        self.bootstrap: list[Node] = []
        self.flags: list[str] = []  # Every node gets these.
        self.disk: Callable[[str], Folder] = Folder  # Makes each new node's disk.
        self.helpers: list[subprocess.Popen[Any]] = []
        self.tables = itertools.count(1)
        salt = os.urandom(32)
        Path(self.file).write_text(NETWORK_FILE.format(salt=salt.hex()))
        rules = (8).to_bytes(4, "big") + b"\1" + (48 * 3600000).to_bytes(8, "big")
        self.id = hashlib.sha256(b"lanternway 1 network" + salt + rules + b"test").digest()

    def wire(self) -> None:
        sh(*"ip route add local 198.18.0.0/15 dev lo".split())

    def close(self) -> None:
        for node in self.nodes:
            node.kill()
        for helper in self.helpers:
            helper.kill()

    def environment(self, processors: int = 2) -> dict[str, str]:
        return {"GOMAXPROCS": str(processors), "HOME": self.folder, "PATH": os.environ["PATH"]}

    def make(self, i: int) -> Node:
        return Node(self, i)

    def new(self) -> Node:
        self.nodes.append(self.make(len(self.nodes)))
        return self.nodes[-1]

    def grow(self, nodes: int | list[Node], gap: float = 0.05) -> list[Node]:
        """Starts some nodes, or so many new ones. The first three of all are the bootstrap peers."""
        if isinstance(nodes, int):
            nodes = [self.new() for _ in range(nodes)]
        for node in nodes:
            node.start()
            if len(self.bootstrap) < 3:
                self.bootstrap.append(node.ready())
            time.sleep(gap)
        return each(Node.ready, nodes)

    def settle(self, nodes: Sequence[Node] = (), seconds: float = 240, share: float = 0.9) -> None:
        """Waits until the nodes serve, and know about as many members as there are."""
        members = nodes or self.up()

        def settled(node: Node) -> bool:
            status = node.status()
            return status.get("role") == "serving" and status["contacts"] >= share * (len(members) - 1)

        wait(lambda: all(each(settled, members)), seconds, f"{len(members)} nodes to serve", 1)
        say(len(members), "nodes serve")

    def up(self) -> list[Node]:
        return [n for n in self.nodes if n.process]

    def point(self, key: str) -> int:
        return records.point(self.id, records.stored(key))

    def closest(self, key: str, nodes: Sequence[Node] = ()) -> list[Node]:
        point = self.point(key)
        return sorted(nodes or self.up(), key=lambda n: n.position ^ point)

    def admit_light_clients(self) -> None:
        """Gives sockets that are bound to no address, as a light client's is, one that no node has."""
        sh(*"ip addr add 198.19.254.1/32 dev lo".split())
        sh(*"ip route replace local 198.18.0.0/15 dev lo src 198.19.254.1".split())

    def light(self, link: str, folder: str, *words: str) -> tuple[int, list[Json], str]:
        """Runs a command as a light client, and returns its exit code, its documents and its errors."""
        line = [PROGRAM, *words, "--json", "--network", link, "--data", f"{self.folder}/{folder}"]
        done = subprocess.run(line, text=True, capture_output=True, timeout=120, env=self.environment())
        return done.returncode, [json.loads(text) for text in done.stdout.splitlines()], done.stderr

    def drop(self, *matches: str, extra: str = "") -> Mend:
        """Drops matching datagrams as they arrive."""
        rules = ["meta l4proto != udp accept"] + [match + " drop" for match in matches]
        return table(f"ip fault{next(self.tables)}", extra, chain("in", "input", rules))

    def cut(self, side: Sequence[Node]) -> Mend:
        s = ips(side)
        return self.drop(f"ip saddr {s} ip daddr != {s}", f"ip saddr != {s} ip daddr {s}")

    def block(self, pairs: Iterable[tuple[str, str]]) -> Mend:
        """Drops what passes between each pair of IP addresses."""
        return self.drop("ip saddr . ip daddr " + braces(f"{a} . {b}, {b} . {a}" for a, b in pairs))

    def block_share(self, percent: int, dice: random.Random, nodes: int, liars: list[Json]) -> list[tuple[int, int]]:
        """Blocks so many of the pairs among the first nodes, started or not, and the liars. Returns the honest ones."""
        hosts = [ip(i) for i in range(nodes)] + [liar["ip"] for liar in liars]
        pairs = [(a, b) for b in range(4, len(hosts)) for a in range(b) if dice.random() * 100 < percent]
        if pairs:
            self.block((hosts[a], hosts[b]) for a, b in pairs)
        return [(a, b) for a, b in pairs if b < nodes]

    def lose(self, percent: int) -> Mend:
        return self.drop(f"numgen random mod 100 < {percent}")

    def thin(self, nodes: Sequence[Node], kilobytes: int) -> Mend:
        """Drops what each node sends beyond so much a second."""
        return self.drop(*[f"ip saddr {n.ip} limit rate over {kilobytes} kbytes/second" for n in nodes])

    def delay(self, seconds: float, match: str = "") -> Mend:
        """Holds matching datagrams back."""
        queue = next(self.tables)
        holder = subprocess.Popen([sys.executable, nfqueue.__file__, str(queue), str(seconds)], stdout=subprocess.PIPE)
        self.helpers.append(holder)
        need(holder.stdout and holder.stdout.readline(), "NFQUEUE is not available")
        jump = chain("out", "output", [f"meta l4proto udp {match} jump hold"])
        mend = table(f"ip fault{queue}", "chain hold {\n}", jump)
        need(nfqueue.enqueue(f"fault{queue}", queue), "the kernel has no NFQUEUE target")
        return mend

    def slow(self, nodes: Sequence[Node], seconds: float) -> Mend:
        """Everything that the nodes send arrives so much later, and nothing is lost."""
        return self.delay(seconds, "ip saddr " + ips(nodes))

    def replies_only(self, nodes: Iterable[Node]) -> Mend:
        """Puts the nodes behind firewalls that admit only those whom they have sent to in the last 30 s."""
        s = ips(nodes)
        return self.drop(
            f"ip saddr {s} update @open {{ ip saddr . ip daddr . udp dport }} ip saddr 0.0.0.0",
            f"ip daddr {s} ip daddr . ip saddr . udp sport != @open",
            extra="set open { typeof ip saddr . ip daddr . udp dport; flags dynamic; timeout 30s; }",
        )
