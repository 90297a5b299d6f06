"""The attackers of docs/attackers.md, as members of a script's network. lab/gang runs them."""

from __future__ import annotations

import json
import subprocess
import threading
from typing import Iterable

from .net import Net
from .node import Node
from .tools import ROOT, Json, need, sh

MIX = "replay,bluff,withhold,forge,decoy,stall,recant,owe,feign,freeze,lure"


class Gang:
    def __init__(self, net: Net):
        program = net.folder + "/gang"
        sh("env", "CGO_ENABLED=0", "go", "build", "-C", str(ROOT), "-o", program, "./lab/gang")
        self.liars: list[Json] = []  # Each has a peer, a position and an ip.
        self.lock = threading.Lock()
        self.process = subprocess.Popen([program, net.file], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        net.helpers.append(self.process)

    def mint(self, n: int, key: str = "", bits: int = 0) -> Gang:
        """Makes n more liars, whose positions share so many bits with the key's."""
        self.tell({"mint": {"n": n, "key": key, "bits": bits}})
        return self

    def play(self, n: int, behave: str, honest: Iterable[Node]) -> None:
        """The first n liars are members, and behave in the ways listed, or honestly if none is."""
        peers = [f"{node.peer}@{node.ip}:{node.port}" for node in honest]
        self.tell({"play": {"n": n, "behave": behave.split(",") if behave else [], "peers": peers}})

    def tell(self, command: Json) -> None:
        assert self.process.stdout
        with self.lock:
            print(json.dumps(command), file=self.process.stdin, flush=True)
            line = self.process.stdout.readline()
        need(line, "the liars have ended")
        self.liars += json.loads(line)
