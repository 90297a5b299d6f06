"""For scripts that know what each lookup owes: a community with liars, and a tally of right and wrong answers."""

import random
import time
from collections import Counter
from typing import Any

from .liars import MIX, Gang
from .net import Net
from .node import Node
from .tools import Json, address, each, often, option, say

Offers = dict[str, list[str]]  # Addresses, by owner

dice = random.Random(option("seed", 1))
wrong: Counter[str] = Counter()


def community(net: Net, honest: int, liars: int = 0) -> tuple[list[Node], Gang | None]:
    """Starts the honest members. The liars wait for lie()."""
    nodes = [net.new() for _ in range(honest)]
    for i, node in enumerate(nodes[:4]):
        node.start(through=nodes[:i]).ready()
    net.bootstrap = nodes[:4]
    each(lambda node: node.start().ready(), nodes[4:], 4)
    net.settle(nodes)
    return nodes, Gang(net).mint(liars) if liars else None


def lie(gang: Gang | None, honest: list[Node], behave: str = MIX) -> None:
    if gang:
        gang.play(len(gang.liars), option("behave", behave), honest)
        time.sleep(20)


def offer(owner: Node, key: str, n: int, **more: Any) -> Offers:
    """Returns what was saved, which may be nothing."""
    return {owner.peer: [address(n)]} if owner.put(key, [address(n)], **more)[0] == 200 else {}


def shown(answer: Json) -> Offers:
    return {r["owner"]: r["addresses"] for r in answer.get("records") or []}


def judge(what: str, node: Node, key: str, owed: Offers, tally: Counter[str], fresh: bool = True) -> None:
    """Makes one lookup, and counts its outcome. Those in capitals are wrong."""
    began = time.time()
    code, answer = node.find(key)
    got, took, settled = shown(answer), time.time() - began, code in (200, 404)
    lacking = owed.keys() - got.keys()
    if lacking and settled and not answer.get("next"):
        outcome = f"DENIED {code}"
    elif fresh and any(got[o] != owed[o] for o in owed.keys() & got.keys()):
        outcome = "STALE"
    elif not settled:
        outcome = f"{code} {answer.get('reason', '')}"
    else:
        outcome = "partial" if lacking else "right late" if took > 5 else "right"
    tally[outcome] += 1
    if outcome.isupper():
        wrong[f"{what} {outcome}"] += 1
        if wrong[f"{what} {outcome}"] < 4:
            say(what, outcome, f"at node {node.i} after {took:.2f} s:", code, len(got), "of", len(owed))


def survey(what: str, readers: list[Node], keys: dict[str, Offers], seconds: int, rate: int = 6) -> None:
    tally: Counter[str] = Counter()

    def one() -> None:
        key = dice.choice(list(keys))
        judge(what, dice.choice(readers), key, keys[key], tally)

    often(rate, seconds, one)
    say(what, dict(tally))


def verdict() -> str:
    return ", ".join(f"{what} {n}" for what, n in wrong.items())
