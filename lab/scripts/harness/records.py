"""Reads records from their bytes, as docs/protocol.md lays them out, and without the node's code."""

import base64
import functools
import hashlib
import re
from typing import NamedTuple

Rank = tuple[int, int]  # The sequence number and the renewal, which order an owner's versions.


class Record(NamedTuple):
    key: str  # As stored() gives it
    owner: str
    rank: Rank
    expires: float
    issued: float
    withdrawn: bool
    n: int | None  # The number in its address or value, as tools.address() writes it
    raw: bytes


def parse(signed: str) -> Record:
    raw = base64.b64decode(signed)

    def number(at: int, size: int = 6) -> int:
        return int.from_bytes(raw[at : at + size], "big")

    word = re.search(rb"v(\d+)\.invalid", raw[93:-64])
    return Record(
        key=raw[:33].hex(),
        owner=raw[33:65].hex(),
        rank=(number(65), number(84, 3)),
        expires=number(71) / 1e3,
        issued=number(87) / 1e3,
        withdrawn=bool(raw[83] & 1),
        n=int(word[1]) if word else None,
        raw=raw,
    )


@functools.cache
def stored(key: str) -> str:
    """Returns in hex the key that records have for 64 hex digits, "peer/PEER" or "pointer/PEER/LABEL"."""
    kind, *rest = key.split("/", 2)
    if kind == "pointer":
        return "03" + rest[0][:32] + hashlib.sha256(rest[1].encode()).hexdigest()[:32]
    return "02" + rest[0] if rest else "01" + hashlib.sha256(bytes.fromhex("1220" + key)).hexdigest()


def point(network: bytes, stored_key: str) -> int:
    """Returns the position of a key's first home."""
    return int.from_bytes(hashlib.sha256(network + bytes.fromhex(stored_key) + b"\0\0").digest()[:8], "big")
