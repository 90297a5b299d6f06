"""A community whose members are started as the guides say, and whose nights take no time."""

import re
from typing import Sequence

from .net import Net
from .node import Node
from .tools import PROGRAM, Answer, each, need, option


class Club(Net):
    minutes = 0  # Added to every clock at a node's next start
    program = option("earlier", PROGRAM)  # That of new nodes

    def make(self, i: int) -> Node:
        return Member(self, i)

    def found(self, size: int) -> list[Node]:
        """Starts so many members, of whom the first is the founder."""
        founder = self.new().start("--network", self.file).ready()
        link = invite(founder)
        members = [founder] + [self.join(link) for _ in range(size - 1)]
        if size > 1:
            self.settle()
        return members

    def join(self, link: str, behind_router: bool = False) -> Node:
        node = self.new()
        if behind_router:
            self.replies_only([node])
        return node.start(link).ready()


class Member(Node):
    """Is given its link or network file at the first start only."""

    def __init__(self, club: Club, i: int):
        super().__init__(club, i)
        self.club, self.program = club, club.program

    def start(self, *flags: str, through: Sequence[Node] | None = None) -> Node:
        return self.launch(f"--clock-offset={self.club.minutes}m", *self.net.flags, *self.flags, *flags)


def invite(node: Node) -> str:
    code, out, errors = node.command("invite")
    need(code == 0, "invite: " + errors)
    return str(re.findall(r"lanternway:\S+", out)[0])


def switch_on(nodes: Sequence[Node]) -> list[Node]:
    return each(lambda n: n.start().ready(), nodes)


def word(answer: Answer, owner: Node | None = None) -> str | int:
    """Returns "v" and the number in the address or value that a lookup gave, or else its status."""
    code, page = answer
    for r in [page] if "value" in page else page.get("records") or []:
        if owner is None or r["owner"] == owner.peer:
            return str(re.findall(r"(v\d+)\.invalid", r.get("value") or " ".join(r["addresses"]))[0])
    return code if code != 200 else "cursor" if page.get("next") else 404


def findings(node: Node) -> list[str]:
    return [d["code"] for d in node.status().get("diagnosis", [])]
