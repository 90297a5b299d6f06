"""Holds a whole history to the rules, and reports on it."""

from __future__ import annotations

from collections import Counter

from .rules import RULES
from .timeline import NEVER, load
from .visits import Visits
from .writes import Writes


class Judge(Visits, Writes):
    def run(self) -> Judge:
        wrote = [e for e in self.events if e["kind"] == "wrote" and e["code"] == 200]
        proofs = [dict(e["answer"], node=e["node"], at=e["at"]) for e in wrote]
        for e in sorted(proofs + [e for e in self.events if e["kind"] == "proof"], key=lambda e: float(e["at"])):
            self.proof(e)
        for words in list(self.words.values()):
            for w, replaced in zip(words, [x.began for x in words[1:]] + [NEVER]):
                self.word(w, replaced)
        visits = self.following, self.screened, self.announced, self.got
        judges = {f.__name__: f for f in (self.read, self.held, self.bulk, self.unwatched, self.library, *visits)}
        for e in self.events:
            if e["kind"] in judges:
                judges[e["kind"]](e)
        for lines in self.watches.values():
            self.watch(lines)
        self.rollbacks()
        self.losses()
        self.caps()
        self.nearly_all("success", "live keys, healed", 5)
        self.nearly_all("absent_answered", "absent keys, healed", 5)
        self.nearly_all("gateway_success", "live keys, healed, through gateways", 5)
        self.nearly_all("publishes_saved", "publishes", NEVER)
        return self

    def nearly_all(self, rule: str, kind: str, seconds: float) -> None:
        """Wants 99% of a kind of calls to succeed within so many seconds."""
        waits = self.waits[kind]
        bad = sum(not ok or t > seconds for t, ok in waits)
        self.rule(rule, bad > 0.01 * len(waits), {"at": self.end}, bad, "of", len(waits))

    def rollbacks(self) -> None:
        for (n, _, owner), calls in self.seen.items():
            top = max(c.rank for c in calls)
            for a, b, rank, e in calls:
                higher = (c for c in calls if c.ended < a and c.rank > rank) if rank < top else ()
                back = any(self.remembers(n, c.ended, b) and self.remembers(n, c.event["began"], b) for c in higher)
                self.rule("rollback", back, e, "owner", self.index.get(owner))

    def losses(self) -> None:
        outages = {f.name for f in self.outages} | {"none"}
        for (key, owner), tries in self.tries.items():
            misses: list[float] = []
            for a, found in sorted(tries) + [(NEVER, True)]:
                # Nothing is known of a time in which nobody asked, or the owner was not due.
                if found or (misses and a - misses[-1] > 30):
                    long = len(misses) >= 4 and misses[-1] - misses[0] >= 60
                    lost = long and not self.during(misses[0], misses[-1], *outages)
                    e = {"key": key, "at": misses[0] if misses else 0}
                    self.rule("lost", lost, e, "owner", owner, len(misses), "misses")
                    misses = []
                if not found:
                    misses.append(a)

    def caps(self) -> None:
        for samples in self.sent.values():
            for i, s in enumerate(samples):
                span = [x for x in samples[i : i + 120] if x["at"] < s["began"] + 40]
                if span and span[-1]["at"] > s["began"] + 30 and all(x["cap"] for x in span):
                    rate = (span[-1]["bytes"] - s["bytes"]) / (span[-1]["at"] - s["began"])
                    self.rule("over_cap", rate > max(x["cap"] for x in span), s, int(rate), "bytes a second")

    def failures(self) -> Counter[tuple[str, str]]:
        """Counts the failed lookups on a healed network, by reason and by whether they showed anything."""
        reasons: Counter[tuple[str, str]] = Counter()
        for p in (e["pages"][0] for e in self.events if e["kind"] == "read" and e["how"] != "watch"):
            a, b = p["began"], p["ended"]
            if p["code"] not in (0, 200, 404) and self.healed(a, b) and not self.during(a - 15, b):
                reasons[p["reason"] or str(p["code"]), "shown" if p["unconfirmed"] else "bare"] += 1
        return reasons


def judge(path: str, show: int = 4, only: str = "") -> str:
    """Prints the report, with so many cases of each broken rule. Returns the rules that were broken."""
    j = Judge(load(path)).run()
    print(dict(Counter("list" if e["kind"] == "bulk" else e.get("how", e["kind"]) for e in j.events)))
    faults = [f"{f.name} {f.at - j.zero:.0f}-{f.until - j.zero:.0f} ({len(f.nodes)} nodes)" for f in j.faults]
    print("faults:", ", ".join(faults))
    print("held:", ", ".join(f"{name} {n}" for name, n in sorted(j.tested.items()) if name not in j.broken))
    print("without a case:", ", ".join(name for name in RULES if not j.tested[name]))
    for name, waits in sorted(j.waits.items()):
        if waits:
            times = sorted(t for t, _ in waits)
            failed, slow = sum(not ok for _, ok in waits), sum(ok and t > 5 for t, ok in waits)
            p50, p99 = times[len(times) // 2], times[len(times) * 99 // 100]
            print(f"{name}: {len(waits)}, failed {failed}, over 5 s {slow}, p50 {p50:.2f} s, p99 {p99:.2f} s")
    print("failures on a healed network:", j.failures().most_common())
    print("starts:", dict(Counter(life.disk for lives in j.lives.values() for life in lives if life.at)))
    for name, cases in sorted(j.broken.items()):
        if name.startswith(only):
            print(
                f"{name}: {len(cases)} of {j.tested[name]}", *cases[:: max(len(cases) // show, 1)][:show], sep="\n    "
            )
    return ", ".join(f"{name} {len(cases)}" for name, cases in sorted(j.broken.items()) if not name.endswith("?"))
