"""The nodes of a history, and the file that records what happens to them."""

import itertools
import json
import random
import subprocess
import threading
import time
from argparse import Namespace
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Callable, Iterable

from harness import Gang, Net, Node, each, say, sleep_until
from harness.disks import Disk
from harness.homes import Home
from harness.tools import background


class Stage:
    def __init__(self, net: Net, options: Namespace):
        self.net, self.options, self.random = net, options, random.Random(options.seed)
        self.path: str = options.out or net.folder + "/history.jsonl"
        self.file, self.lock, self.numbers = open(self.path, "w"), threading.RLock(), itertools.count(1)
        self.pool, self.room = ThreadPoolExecutor(400), threading.Semaphore(400)
        self.ending = False  # No more load is offered.
        self.over = False  # No more calls are made.
        self.usable: set[Node] = set()  # These may be given calls.
        self.taken: set[Node] = set()  # A fault has these.
        self.hidden: set[Node] = set()  # These are behind firewalls.
        self.copied: dict[Node, float] = {}
        self.link = ""
        self.gang: Gang | None = None
        self.lying = 0

    def note(self, kind: str, **fields: Any) -> None:
        line = json.dumps({"at": time.time(), **fields, "kind": kind}) + "\n"
        with self.lock:
            if not self.file.closed:
                self.file.write(line)

    def soon(self, function: Callable[..., object], *args: object) -> None:
        """Makes a call in the background, unless 400 are open."""

        def one() -> None:
            try:
                function(*args)
            except Exception as e:
                self.note("trouble", what=repr(e))
            self.room.release()

        if not self.over and self.room.acquire(blocking=False):
            self.pool.submit(one)

    def often(self, rate: float, function: Callable[[], object]) -> None:
        """Makes calls at random moments until the history ends."""

        def loop() -> None:
            due = time.time()
            while not self.ending:
                due += self.random.expovariate(rate)
                sleep_until(due)
                self.soon(function)

        if rate:
            background(loop)

    def members(self) -> list[Node]:
        return [n for n in list(self.usable) if n not in self.hidden]

    def take(self, n: int, near: str | None = None, among: Iterable[Node] = ()) -> list[Node]:
        """Returns nodes that no other fault has: at random, or the closest to a key."""
        with self.lock:
            free = sorted((set(among) or self.usable) & self.usable - self.taken, key=lambda node: node.i)
            self.random.shuffle(free)
            chosen = (self.net.closest(near, free) if near and free else free)[:n]
            self.taken.update(chosen)
            return chosen

    def start(self, node: Node, disk: str = "same") -> None:
        """Starts a node on a disk that is "new", the "same", "old" or "empty"."""
        if disk == "old" and node not in self.copied:
            disk = "empty"
        if disk == "old":
            node.disk.restore()
        elif disk == "empty":
            node.disk.wipe()
        if isinstance(node, Home):
            self.note("moved", node=node.i, has=node.has)
        clock = round(self.random.uniform(-1, 1) * self.options.skew, 3)
        linked = bool(self.link) and self.random.random() < 0.5
        place = {"ip": node.ip, "port": node.port, "nat": node in self.hidden}
        self.note("start", node=node.i, disk=disk, clock=clock, copied=self.copied.get(node), linked=linked, **place)
        flags = [f"--clock-offset={clock:.3f}s", "--receipts", node.data + ".receipts", *self.further_flags(node)]
        if linked:
            flags += ["--network", self.link]
        others = self.members() or ([] if disk == "new" else self.net.nodes[:4])
        node.start(*flags, through=self.random.sample(others, min(4, len(others)))).ready()
        self.note("ready", node=node.i, peer=node.peer, position=node.position)
        self.usable.add(node)
        background(self.follow, node, node.process)

    def further_flags(self, node: Node) -> list[str]:
        return []

    def follow(self, node: Node, process: subprocess.Popen[bytes]) -> None:
        """Records one process's roles and traffic, what it holds when it first serves, and its crash."""
        last, listed = None, False
        while node.process is process and not self.over:
            if process.poll() is not None and node.process is process:
                self.note("crash", node=node.i, code=process.returncode, log=node.log()[-3000:])
                return
            began, status = time.time(), node.status()
            role = status.get("role")
            if role and node.process is process:
                if role != last:
                    self.note("role", node=node.i, role=role)
                last = role
                sent = {purpose: t["bytes"] for purpose, t in (status.get("sent") or {}).items()}
                cap = status.get("upload_cap_bytes", 0)
                self.note("sent", node=node.i, began=began, bytes=sum(sent.values()), cap=cap, purposes=sent)
            if role == "serving" and not listed:
                listed = True
                self.held(node, "serving")
            time.sleep(2 if last in ("serving", "client") else 0.3)

    def held(self, node: Node, why: str) -> None:
        began, process = time.time(), node.process
        records = node.held()
        if node.process is process and node.role():
            self.note("held", node=node.i, why=why, began=began, records=[r["signed"][:124] for r in records])

    def end(self, node: Node) -> None:
        self.usable.discard(node)
        self.note("kill", node=node.i)
        node.kill()

    def kill(self, node: Node, power: bool = False) -> None:
        """Half of all kills are losses of power. The judge takes the disk for the same all the same."""
        self.end(node)
        if isinstance(node.disk, Disk) and (power or self.random.random() < 0.5):
            node.disk.unplug()
            node.disk.reboot()
            self.note("unplugged", node=node.i)

    def pause(self, nodes: Iterable[Node]) -> None:
        for node in nodes:
            self.note("pause", node=node.i)
            node.pause()

    def resume(self, nodes: Iterable[Node]) -> None:
        for node in nodes:
            node.resume()
            self.note("resume", node=node.i)

    def copy(self, node: Node) -> None:
        self.pause([node])
        self.copied[node] = time.time()
        time.sleep(0.05)
        node.disk.backup()
        self.resume([node])

    def cap(self, nodes: list[Node], kilobytes: int) -> None:
        each(lambda node: node.cap(kilobytes), nodes)

    def lie(self, coming: int = 0) -> None:
        """Brings the liars up to their share, among the members that there are and so many more."""
        honest, share = self.members(), self.options.liars
        if self.gang:
            wanted = round((len(honest) + coming) * share / (100 - share))
            self.lying = min(max(self.lying, wanted), len(self.gang.liars))
            self.note("lying", n=self.lying)
            self.gang.play(self.lying, self.options.behave, honest)
        say(len(honest), "honest members and", self.lying, "liars; a member lists", honest[0].status().get("contacts"))

    def invite(self) -> None:
        self.link = self.random.choice(self.members()).call("GET", "/v1/invitation")[1].get("link", self.link)
