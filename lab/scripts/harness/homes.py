"""A network in which each node has a namespace of its own, with IPv4, IPv6 or both, and can change its addresses."""

from __future__ import annotations

import ctypes
import http.client
import shutil
import subprocess
from typing import Callable, Iterable, Sequence

from .net import Net
from .node import Node
from .tools import Mend, braces, chain, need, sh, table

libc = ctypes.CDLL(None, use_errno=True)


def ip_batch(lines: list[str], prefix: Sequence[str] = ()) -> None:
    sh(*prefix, "ip", "-batch", "-", stdin="\n".join(lines))


class Inside(http.client.HTTPConnection):
    """A connection to the loopback of another process's namespace."""

    pid = 0

    def connect(self) -> None:
        with open("/proc/thread-self/ns/net") as ours, open(f"/proc/{self.pid}/ns/net") as theirs:
            need(libc.setns(theirs.fileno(), 0) == 0, "setns")
            try:
                super().connect()
            finally:
                libc.setns(ours.fileno(), 0)


class Home(Node):
    """A node on a machine that the script's namespace routes for. versions is "4", "6", "46" or ""."""

    def __init__(self, net: Net, i: int, versions: str):
        super().__init__(net, i)
        pipe = subprocess.PIPE
        self.space = subprocess.Popen(["unshare", "-n", "sh", "-c", "echo; exec cat"], stdin=pipe, stdout=pipe)
        net.helpers.append(self.space)
        need(self.space.stdout and self.space.stdout.readline(), "no namespace")
        outer, inner = "02:00:00:00:00:01", "02:00:00:00:00:02"
        link = f"link add h{i} address {outer} type veth peer name eth0 address {inner} netns {self.space.pid}"
        neighbours = [f"neigh add {host} lladdr {inner} dev h{i}" for host in ("169.254.0.2", "fe80::2")]
        ip_batch([link, f"link set h{i} up", *neighbours])
        ip_batch(["link set lo up", "link set eth0 up"], self.prefix())
        self.has: dict[str, str] = {}  # Its address in each IP version
        self.moves = 0
        self.move(versions)

    def move(self, versions: str | None = None) -> None:
        """Gives the machine new addresses, in these IP versions or in those that it had."""
        self.moves += 1
        self.ip = f"198.18.{self.i}.{self.moves}"
        new = {"4": self.ip, "6": f"2001:db8:{self.i + 1:x}:{self.moves:x}::1"}
        want = {v: new[v] for v in (self.has if versions is None else versions)}
        inner, outer = [], []
        for v, bits, gate, flag in ("4", 32, "169.254.0.", ""), ("6", 128, "fe80::", "nodad"):
            if v in self.has:
                inner.append(f"addr del {self.has[v]}/{bits} dev eth0")
                outer.append(f"route del {self.has[v]}")
            if v in want:
                inner.append(f"addr add {want[v]}/{bits} dev eth0 {flag}")
                inner.append(f"neigh replace {gate}1 lladdr 02:00:00:00:00:01 dev eth0")
                inner.append(f"route replace default via {gate}1 dev eth0 onlink")
                outer.append(f"route replace {want[v]} via {gate}2 dev h{self.i} onlink")
        ip_batch(inner, self.prefix())
        ip_batch(outer)
        self.has = want

    def prefix(self) -> list[str]:
        return ["nsenter", "-t", str(self.space.pid), "-n"]

    def listen(self) -> str:
        return f":{self.port}"

    def contacts(self) -> list[str]:
        return [f"{self.peer}@{host if v == '4' else f'[{host}]'}:{self.port}" for v, host in self.has.items()]

    def connection(self, timeout: float | None) -> http.client.HTTPConnection:
        connection = Inside("127.0.0.1", 10000 + self.i, timeout=timeout)
        connection.pid = self.space.pid
        return connection


def links(nodes: Iterable[Node]) -> str:
    return braces(f'"h{n.i}"' for n in nodes)


class Homes(Net):
    """It has no place for liars, and delay() does not reach what it routes."""

    def __init__(self, folder: str):
        super().__init__(folder)
        self.versions: Callable[[int], str] = lambda i: "46"  # Those of node i

    def wire(self) -> None:
        sh(*"sysctl -qw net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1".split())
        ip_batch(["route add blackhole 198.18.0.0/15", "route add blackhole 2001:db8::/32"])

    def make(self, i: int) -> Node:
        return Home(self, i, self.versions(i))

    def admit_light_clients(self) -> None:
        ip_batch(["addr add 198.19.254.1/32 dev lo", "addr add 2001:db8:ffff::1/128 dev lo"])

    def drop(self, *matches: str, extra: str = "") -> Mend:
        rules = ["meta l4proto != udp accept"] + [match + " drop" for match in matches]
        return table(f"inet fault{next(self.tables)}", extra, chain("through", "forward", rules))

    def cut(self, side: Sequence[Node]) -> Mend:
        s = links(side)
        return self.drop(f"iifname {s} oifname != {s}", f"iifname != {s} oifname {s}")

    def replies_only(self, nodes: Iterable[Node]) -> Mend:
        return self.drop(f"oifname {links(nodes)} ct state new")

    def in_one_half(self, n: int) -> list[Node]:
        """Returns n new nodes that stand in one half of the key space."""
        nodes = [self.new() for _ in range(n)]
        for node in nodes:
            while not node.peer or node.position >> 63:
                shutil.rmtree(node.data, ignore_errors=True)
                node.start(through=[]).ready().stop()
        return nodes
