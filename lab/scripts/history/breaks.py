"""Shows that each rule can fail: it alters a real history as a broken node would, and wants more complaints.

The history should have liars, a library, restarts and a partition, as one with "--faults=cut --calm=170" has.
"""

import base64
import multiprocessing
from collections import Counter
from typing import Any, Callable, Iterable

from harness.tools import Json

from .judge import Judge
from .rules import RULES
from .timeline import load, parse

History = list[Json]


def of(h: History, kind: str, **fields: object) -> list[Json]:
    return [e for e in h if e["kind"] == kind and all(e.get(f) == v for f, v in fields.items())]


def pages(h: History, **fields: object) -> list[Json]:
    """Returns the pages that have records."""
    return [p for e in of(h, "read", **fields) for p in e["pages"] if p["records"]]


def records(some: list[Json]) -> list[Json]:
    return [j for p in some for j in p["records"]]


def put(items: Iterable[Json], **fields: Any) -> None:
    """Sets fields in each item. A function is given the field's present value."""
    for item in items:
        item.update({f: value(item[f]) if callable(value) else value for f, value in fields.items()})


def remove(h: History, events: list[Json]) -> None:
    gone = set(map(id, events))
    h[:] = [e for e in h if id(e) not in gone]


def flipped(text: str) -> str:
    raw = base64.b64decode(text)
    return base64.b64encode(raw[:-9] + bytes([raw[-9] ^ 1]) + raw[-8:]).decode()


def replay(h: History) -> None:
    """Every other answer has the first version that anyone was shown."""
    first: dict[tuple[str, str], Json] = {}
    for i, p in enumerate(pages(h)):
        old = [first.setdefault((parse(j["signed"]).key, j["owner"]), j) for j in p["records"]]
        if i % 2:
            p["records"] = old


def unsave(h: History, numbers: set[int]) -> None:
    remove(h, [e for e in of(h, "proof") if parse(e["signed"]).n in numbers])


def swap_calls(h: History) -> None:
    """The last two words under a key were given in the other order, and the earlier came back unsaved."""
    moved = {}
    for words in Judge(h).words.values():
        if len(words) > 1 and all(w.ask and w.code == 200 for w in words[-2:]):
            moved[words[-1].n] = words[-2].began - 1
    for e in of(h, "begin") + of(h, "wrote"):
        if e["n"] in moved:
            e.update(at=moved[e["n"]], code=0, answer={})
    unsave(h, set(moved))


def refuse_once(h: History) -> None:
    once = {e["n"] for e in of(h, "begin") if e["ask"] and not e["ask"]["renew"]}
    put([e for e in of(h, "wrote") if e["n"] in once], code=503, answer={})
    unsave(h, once)


def sign_as_liars(h: History) -> None:
    for e in of(h, "proof"):
        for receipt, liar in zip(e["receipts"], h[0]["liars"]):
            if receipt.get("lot"):
                receipt["peer"] = liar["peer"]


def no_later_lines(h: History) -> None:
    first: dict[int, Json] = {}
    remove(h, [e for e in of(h, "read", how="watch") if first.setdefault(e["watch"], e) is not e])


def bury(h: History) -> None:
    honest = {e["peer"] for e in of(h, "ready")}
    put(pages(h, how="single")[::5], records=[j for j in records(pages(h)) if j["owner"] not in honest][:20])


def repeat_owner(h: History) -> None:
    walk = of(h, "read", how="walk")[0]["pages"]
    walk[-1]["records"].append(walk[0]["records"][0])


def show_withdrawn(h: History) -> None:
    """Just after each withdrawal, its owner times out and shows the first version that anyone saw."""
    first = {(parse(j["signed"]).key, j["owner"]): j for j in reversed(records(pages(h)))}
    model, keys = of(h, "read", how="single")[0], {e["n"]: e["keys"][0] for e in of(h, "begin")}
    for e in of(h, "wrote", code=200):
        r, at = parse(e["answer"]["signed"]), e["at"] + 0.01
        if r.withdrawn and (r.key, r.owner) in first:
            page = dict(model["pages"][0], began=at, ended=at, code=504, records=[], early=[], next="")
            page["unconfirmed"] = [first[r.key, r.owner]]
            h.append(dict(model, at=at, node=e["node"], key=keys[e["n"]], pages=[page]))


def time_out_absent(h: History) -> None:
    put([e["pages"][0] for e in of(h, "read", how="single") if e["pages"][0]["code"] == 404], code=504)


def visits(h: History) -> list[Json]:
    return [e["pages"][0] for e in of(h, "read", how="gateway")]


def not_found(h: History) -> None:
    put(pages(h)[::5], code=404, records=[], next="")


def time_out(h: History) -> None:
    put(pages(h), code=504, records=[], next="")


def no_proofs(h: History) -> None:
    remove(h, of(h, "proof"))


def half_held(h: History) -> None:
    put(of(h, "held"), records=lambda held: held[::2])


BREAKS: dict[str, Callable[[History], None]] = {
    "crashed": lambda h: put(of(h, "kill")[:1], kind="crash"),
    "status": lambda h: put(pages(h)[::50], code=500),
    "overdue": lambda h: put(pages(h, how="single")[::50], began=lambda t: t - 14),
    "bad_receipts": lambda h: put(of(h, "proof")[0]["receipts"][:1], signature=flipped),
    "false_saved": lambda h: put(of(h, "ready") + h[0]["liars"], position=lambda p: p ^ 1 << 63),
    "lot_of_liars": sign_as_liars,
    "saved_without_receipts": no_proofs,
    "never_saved": no_proofs,
    "lapsed": no_proofs,
    "library": lambda h: put(of(h, "library"), keys=lambda keys: keys[1:]),
    "forgot": half_held,
    "behind": half_held,
    "forged": lambda h: put(records(pages(h))[:1], signed=flipped),
    "invented": lambda h: put([p["records"][0] for p in pages(h)[::50]], addresses=["/dns/other.invalid"]),
    "expired": lambda h: put(pages(h, how="single")[::5], began=lambda t: t + 35, ended=lambda t: t + 35),
    "prolonged": lambda h: put([e["ask"] for e in of(h, "begin") if e["ask"]], ttl_seconds=5),
    "rollback": replay,
    "stale": replay,
    "revived": swap_calls,
    "missing": not_found,
    "missing_in_partition": not_found,
    "failed_once_stands": refuse_once,
    "short_page": lambda h: put(pages(h)[::5], records=lambda shown: shown[1:], next="more"),
    "lost": time_out,
    "success": time_out,
    "buried": bury,
    "senior": bury,
    "twice": repeat_owner,
    "online_order": lambda h: put([p["records"][0] for p in pages(h, online=True)], online=False),
    "false_online": lambda h: put(records(pages(h, online=True)), online=True),
    "false_offline": lambda h: put(records(pages(h, online=True)), online=False),
    "wrong_address": lambda h: put(of(h, "start"), port=1),
    "bulk_lines": lambda h: put(of(h, "bulk"), indexes=lambda indexes: indexes[1:]),
    "watch_ended": lambda h: put(of(h, "unwatched"), at=lambda t: t - 5),
    "watch_behind": no_later_lines,
    "watch_expired": no_later_lines,
    "over_cap": lambda h: put(of(h, "sent"), bytes=lambda n: n * 10),
    "unsettled_form": time_out,
    "shown_withdrawn": show_withdrawn,
    "absent_answered": time_out_absent,
    "publishes_saved": lambda h: put(of(h, "wrote", code=200)[::5], code=503),
    "gateway_success": time_out,
    "gateway_age": lambda h: put([p for p in visits(h) if p["age"]], cache="max-age=10"),
    "denial_reused": lambda h: put(visits(h), code=404, records=[], next="", age=None, cache="no-store"),
    "kept_after_publish": lambda h: put(pages(h, how="gateway"), age=5, cache="max-age=0"),
    "blocked_shown": lambda h: put(of(h, "screened"), shown=True),
    "tracker_stranger": lambda h: put(of(h, "announced")[:1], peers=["198.19.249.1:7000"]),
    "tracker_missing": lambda h: put(of(h, "announced"), peers=[]),
    "fetched": lambda h: put(of(h, "got", exit=0)[:1], file="wrong"),
}
assert BREAKS.keys() == RULES.keys()


def complaints(path: str, rule: str) -> Counter[str]:
    events = load(path)
    if rule:
        BREAKS[rule](events)
    return Counter({name: len(cases) for name, cases in Judge(events).run().broken.items()})


def can_fail(path: str) -> str:
    """Returns the rules that did not complain."""
    tries = {alter: name for name, alter in BREAKS.items()}  # Some rules share an alteration.
    with multiprocessing.Pool(3, maxtasksperchild=1) as pool:
        before, *results = pool.starmap(complaints, [(path, name) for name in ["", *tries.values()]], 1)
    after = dict(zip(tries, results))
    for name, alter in BREAKS.items():
        print(f"{name:24} {before[name]:5} -> {after[alter][name]}")
    silent = [name for name, alter in BREAKS.items() if after[alter][name] <= before[name]]
    return "no complaint from " + ", ".join(silent) if silent else ""
