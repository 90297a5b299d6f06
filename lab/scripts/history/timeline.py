"""What a history says of its nodes, faults and writes, indexed for the rules."""

from __future__ import annotations

import base64
import bisect
import functools
import json
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from typing import Any, Iterable, NamedTuple

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from harness import records
from harness.records import Rank, Record, stored
from harness.tools import Json

NEVER = float("inf")
parse = functools.cache(records.parse)


def load(path: str) -> list[Json]:
    with open(path) as f:
        return [json.loads(line) for line in f if line.endswith("\n")]


@functools.cache
def verifies(peer: str, message: bytes, signature: bytes) -> bool:
    try:
        Ed25519PublicKey.from_public_bytes(bytes.fromhex(peer)).verify(signature, message)
    except (InvalidSignature, ValueError):
        return False
    return True


@dataclass
class Span:
    at: float
    until: float = NEVER


def overlaps(spans: Iterable[Span], a: float, b: float) -> bool:
    return any(s.at <= b and a <= s.until for s in spans)


@dataclass(kw_only=True)
class Life(Span):
    """One run of a node's process."""

    disk: str = "new"  # Or "same", "empty" or "old"
    copied: float = 0  # When an old disk's copy was made
    clock: float = 0
    ip: str = ""
    port: int = 0
    nat: bool = False


@dataclass(kw_only=True)
class Fault(Span):
    name: str
    nodes: set[int]


@dataclass
class Version:
    """A record with its receipts."""

    record: Record
    at: float
    signers: set[int]


@dataclass(eq=False)
class Word:
    """What one call says under one key."""

    node: int
    n: int
    key: str
    ask: Json  # Empty for a withdrawal
    batch: bool
    began: float
    ended: float = NEVER
    code: int = 0
    answer: Json = field(default_factory=dict)
    saved: float = NEVER  # When it was first known to be saved
    shown: float = NEVER  # When its batch first said so
    versions: list[Version] = field(default_factory=list)

    def event(self) -> Json:
        return {"node": self.node, "key": self.key, "began": self.began}


class Sighting(NamedTuple):
    """A call in which a node gave one of an owner's versions."""

    began: float
    ended: float
    rank: Rank
    event: Json


class Standing(NamedTuple):
    word: Word
    version: Version
    due: bool  # Whether a lookup must find its owner


class Timeline:
    """Honest nodes have their numbers, liars have negative ones, and a light client has its folder's name."""

    def __init__(self, events: list[Json]):
        self.events = events
        self.zero: float = events[0]["at"]
        self.end: float = max(e["at"] for e in events if e["kind"] == "read")
        self.lives: dict[Any, list[Life]] = defaultdict(list)
        self.pauses: dict[int, list[Span]] = defaultdict(list)
        self.roles: dict[int, list[tuple[float, str | None]]] = defaultdict(list)
        self.moves: dict[int, list[Json]] = defaultdict(list)
        self.peer: dict[int, str] = {}
        self.position: dict[int, int] = {}
        self.faults: list[Fault] = []
        self.outages: list[Fault] = []
        self.lying: list[Json] = []
        self.lots: dict[int, bytes] = {}
        self.calls: dict[int | None, dict[str, Word]] = {}  # By number, and then by key
        self.owners: dict[str, list[int]] = defaultdict(list)
        self.words: dict[tuple[int, str], list[Word]] = defaultdict(list)  # By owner and stored key
        self.sent: dict[tuple[int, int], list[Json]] = defaultdict(list)  # By node and life
        self.reached: dict[tuple[int, int], set[int]] = {}

        # The rules fill these.
        self.versions: dict[tuple[int, str], list[Version]] = defaultdict(list)  # By owner and stored key
        self.seen: dict[tuple[int, str, str], list[Sighting]] = defaultdict(list)  # By node, stored key and owner
        self.waits: dict[str, list[tuple[float, bool]]] = defaultdict(list)  # By class, with whether it succeeded
        self.broken: dict[str, list[str]] = defaultdict(list)
        self.tested: Counter[str] = Counter()

        for e in events:
            self.take(e)
        self.index = {peer: n for n, peer in self.peer.items()}

    def take(self, e: Json) -> None:
        n: Any = e.get("node")
        at = e["at"]
        match e["kind"]:
            case "network":
                self.id, self.big = bytes.fromhex(e["id"]), e["big"]
                self.liars = {-1 - i: liar for i, liar in enumerate(e["liars"])}
                for i, liar in self.liars.items():
                    self.peer[i], self.position[i] = liar["peer"], liar["position"]
                self.blocked = {pair for a, b in e["blocked"] for pair in ((a, b), (b, a))}
            case "start":
                self.lives[n].append(Life(at, **{f: e[f] for f in ("disk", "copied", "clock", "ip", "port", "nat")}))
            case "read" if not self.lives[n]:
                self.lives[n].append(Life(0))  # A light client's folder
            case "ready":
                self.peer[n], self.position[n] = e["peer"], e["position"]
            case "kill" | "crash":
                self.lives[n][-1].until = at
                self.roles[n].append((at, None))
                self.rule("crashed", e["kind"] == "crash", e, e.get("log"))
            case "pause":
                self.pauses[n].append(Span(at))
            case "resume":
                self.pauses[n][-1].until = at
            case "role":
                self.roles[n].append((at, e["role"]))
            case "moved":
                self.moves[n].append(e)
            case "fault":
                self.faults.append(Fault(at, name=e["name"], nodes=set(e["nodes"])))
                if e["outage"]:
                    self.outages.append(self.faults[-1])
            case "mend":
                self.faults[-1].until = at
            case "begin":
                self.calls[e["n"]] = {k: Word(n, e["n"], k, e["ask"] or {}, "batch" in e, at) for k in e["keys"]}
                for k, w in self.calls[e["n"]].items():
                    if not self.words[n, stored(k)]:
                        self.owners[k].append(n)
                    self.words[n, stored(k)].append(w)
            case "wrote":
                for w in self.calls[e["n"]].values():
                    w.ended, w.code, w.answer = at, e["code"], e["answer"]
            case "progress":
                for k in e["keys"]:
                    self.calls[e["n"]][k].shown = at
            case "lot":
                self.lots[e["n"]] = base64.b64decode(e["bytes"])
            case "lying":
                self.lying.append(e)
            case "sent":
                self.sent[n, len(self.lives[n])].append(e)
            case "trouble":
                self.rule("harness?", True, e, e["what"])

    def rule(self, name: str, broken: object, e: Json, *more: object) -> None:
        """Counts one case of a rule, and notes it if it is broken, with the last fault before it."""
        self.tested[name] += 1
        if not broken:
            return
        at, fault = e["began"] if "began" in e else e["at"], ""
        for f in [f for f in self.faults if f.at <= at][-1:]:
            fault = f"[{f.name}{at - f.until:+.0f}{' hit' if e.get('node') in f.nodes else ''}]"
        where = f"t={at - self.zero:.1f} node {e.get('node')} {e.get('how', '')} key {e.get('key', ''):.16}"
        self.broken[name].append(f"{where} {fault} {' '.join(map(str, more))}")

    def life(self, n: int, t: float) -> Life:
        return ([life for life in self.lives[n] if life.at <= t] or self.lives[n])[-1]

    def steady(self, n: int, a: float, b: float) -> bool:
        """Whether one process ran from a to b, with no pause."""
        return any(life.at <= a and b <= life.until for life in self.lives[n]) and not overlaps(self.pauses[n], a, b)

    def serving(self, n: int, a: float, b: float) -> bool:
        roles = self.roles[n]
        i = bisect.bisect(roles, a, key=lambda r: r[0])
        unchanged = i == len(roles) or roles[i][0] > b + 2
        return i > 0 and roles[i - 1][1] == "serving" and unchanged and self.steady(n, a, b)

    def remembers(self, n: int, wrote: float, t: float) -> bool:
        """Whether the disk that n has at t has what it wrote then."""
        for life in reversed(self.lives[n]):
            if wrote < life.at <= t and life.disk != "same":
                return life.disk == "old" and life.copied > wrote and self.remembers(n, wrote, life.copied)
        return True

    def during(self, a: float, b: float, *names: str) -> bool:
        """Whether there was any fault, or one of those named."""
        return overlaps((f for f in self.faults if not names or f.name in names), a, b)

    def healed(self, a: float, b: float) -> bool:
        """Whether there was no outage from a minute before a until b."""
        return not overlaps(self.outages, a - 60, b)

    def closest(self, stored_key: str, nodes: Iterable[int]) -> list[int]:
        point = records.point(self.id, stored_key)
        return sorted(nodes, key=lambda n: self.position[n] ^ point)

    def reachable(self, n: int, second: int) -> set[int]:
        if (n, second) not in self.reached:
            open_to = [m for m in self.peer if (n, m) not in self.blocked]
            self.reached[n, second] = {m for m in open_to if self.serving(m, second - 70, second + 1)}
        return self.reached[n, second]

    def keeps(self, signer: int, v: Version, t: float) -> bool:
        """Whether the disk that a signer has at t is the one on which it signed."""
        return self.remembers(signer, v.at - 5, t) and self.remembers(signer, v.at, t)

    def survives(self, v: Version, a: float, b: float) -> bool:
        """Whether an honest signer of a version is up with its disk."""
        up = (s for s in v.signers if s >= 0 and self.steady(s, a, b))
        return any(self.remembers(s, v.at, b) and self.remembers(s, v.at - 5, v.at) for s in up)

    def authentic(self, r: Record) -> bool:
        return verifies(r.owner, b"lanternway 1 record" + self.id + r.raw[:-64], r.raw[-64:])

    def word_of(self, r: Record, key: str) -> Word | None:
        return self.calls.get(r.n, {}).get(key)

    def standing(self, owner: int, key: str, a: float, b: float, age: int = 60) -> Standing | None:
        """Returns the owner's newest version that was saved so long before a, for a call from a to b."""
        words = [w for w in self.words[owner, stored(key)] if w.began <= b]
        versions = [(v, w) for w in words for v in w.versions if v.at <= a - age]
        if not versions:
            return None
        version, base = max(versions, key=lambda pair: pair[0].record.rank)
        rivals = [w for w in words if w is not base and w.ended > base.began]
        if not all(w.ask for w in [base, *rivals]):
            return Standing(base, version, False)
        if age:
            return Standing(base, version, self.due(owner, key, a, b))
        lasts = all(w.began + w.ask["ttl_seconds"] > b + 5 for w in rivals)
        ends = version.record.expires
        for v in base.versions:  # Renewals that were saved in time carry it through a long call.
            if a < v.at < min(ends - 3, b + 3) and self.survives(v, v.at, max(b, v.at)):
                ends = max(ends, v.record.expires)
        return Standing(base, version, lasts and ends > b + 3 and self.survives(version, a, b))

    def due(self, owner: int, key: str, a: float, b: float) -> bool:
        """Whether the owner has a saved, live record from a to b, however lately it was saved."""
        standing = self.standing(owner, key, a, b, 0)
        return standing is not None and standing.due
