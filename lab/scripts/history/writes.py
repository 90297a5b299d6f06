"""The rules for publishes, their receipts, and what owners and holders keep."""

import base64
from collections import Counter

from harness.records import Rank, Record, stored
from harness.tools import Json

from .timeline import NEVER, Sighting, Timeline, Version, Word, parse, verifies

UNHEARD = "cut", "loss", "deaf"  # The faults in which members that run may be out of reach


class Writes(Timeline):
    def receipt(self, r: Record, receipt: Json) -> bool:
        lot, signature = self.lots.get(receipt.get("lot", 0)), base64.b64decode(receipt["signature"])
        if not lot:
            return verifies(receipt["peer"], b"lanternway 1 receipt" + self.id + r.raw, signature)
        at = lot.find(len(r.raw).to_bytes(2, "big") + r.raw)
        stored_in_lot = at > 0 and lot[at - 1] >= 2
        return stored_in_lot and verifies(receipt["peer"], b"lanternway 1 lot receipt" + self.id + lot, signature)

    def proof(self, e: Json) -> None:
        """Judges a saved version, and notes it with the word that it says."""
        n, at, r, receipts = e["node"], e["at"], parse(e["signed"]), e["receipts"]
        peers, e = {c["peer"] for c in receipts}, dict(e, key=r.key)
        v = Version(r, at, {self.index[p] for p in peers if p in self.index})
        good = len(peers) >= 8 and self.authentic(r) and all(self.receipt(r, c) for c in receipts)
        self.rule("bad_receipts", not good, e)
        if not self.during(at - 20, at, *UNHEARD) and len(v.signers) >= 8:
            order = self.closest(r.key, self.reachable(n, int(at)) | v.signers)
            self.rule("false_saved", len(set(order[:20]) & v.signers) < 8, e, sorted(map(order.index, v.signers)))
        self.rule("lot_of_liars" if receipts[0].get("lot") else "only_liars_signed?", all(s < 0 for s in v.signers), e)
        self.versions[n, r.key].append(v)

        def says(w: Word) -> bool:
            # A withdrawal has no number in it, and is taken for the last that had been asked for when it was signed.
            return w.n == r.n if w.ask else r.withdrawn and w.began <= min(at, r.issued + 2)

        for w in list(filter(says, self.words[n, r.key]))[-1:]:
            w.saved = min(w.saved, at)
            w.versions.append(v)

    def word(self, w: Word, replaced: float) -> None:
        """Judges a call, whose owner made the next under that key at the time given."""
        n, a, b, e, key = w.node, w.began, w.ended, w.event(), stored(w.key)
        if b < NEVER and self.steady(n, a, b):
            self.rule("overdue", b - a > 61, e, b - a)
            self.rule("status", w.code not in (200, 202, 503), e, w.answer)
            if self.healed(a, b) and not w.batch:
                strained = self.during(a - 15, b)
                self.waits["publishes, under strain" if strained else "publishes"].append((b - a, w.code == 200))
                self.rule("unsaved?", w.code != 200 and not strained, e, w.answer.get("detail"))
        if w.code == 200:
            r = parse(w.answer["signed"])
            as_asked = r.n == w.n and not r.withdrawn if w.ask else r.withdrawn
            self.rule("bad_receipts", r.key != key or r.owner != self.peer[n] or not as_asked, e)
            self.seen[n, r.key, r.owner].append(Sighting(a, b, r.rank, e))
        if w.shown < NEVER and self.steady(n, a, w.shown + 2):
            repeated = not w.ask and any(v.record.withdrawn for v in self.versions[n, key])
            self.rule("saved_without_receipts", w.saved > w.shown + 1 and not repeated, e)
        if not any(x.began < a < x.ended for x in self.words[n, key]):  # Of calls that overlap, either may win.
            until = min(replaced, self.life(n, a).until, self.end)
            self.retries(w, until)
            self.renewals(w, until)

    def retries(self, w: Word, until: float) -> None:
        retried = w.code == 202 or (w.code == 503 and (not w.ask or w.ask["renew"]))
        if not retried or (w.shown < NEVER and not w.ask):
            return
        for t in range(int(w.ended), int(until) - 120, 10):
            if not self.during(t, t + 120) and self.steady(w.node, t, t + 120):
                self.rule("never_saved", w.saved > t + 120, w.event(), w.code, w.answer.get("detail"))
                return

    def renewals(self, w: Word, until: float) -> None:
        for v in w.versions if w.ask.get("renew") else []:
            ends = v.record.expires
            if ends + 2 < until and self.steady(w.node, v.at, ends) and self.healed(v.at, ends):
                renewed = any(x.record.expires > ends and x.at < ends + 2 for x in w.versions)
                name = "lapsed_under_strain?" if self.during(v.at - 15, ends) else "lapsed"
                self.rule(name, not renewed, dict(w.event(), began=ends), "ttl", w.ask["ttl_seconds"])

    def library(self, e: Json) -> None:
        n, listed = e["node"], Counter[str](e["keys"])
        for (owner, _), words in self.words.items():
            if owner != n or not words:
                continue
            w = words[-1]
            last = "/" not in w.key and all(x.ended < w.began for x in words[:-1])
            lasting = not w.ask or w.ask["renew"]
            if last and lasting and w.code in (200, 202) and self.remembers(n, w.ended, e["at"]):
                self.rule("library", listed[w.key] != bool(w.ask), dict(e, key=w.key), w.ask or None)

    def held(self, e: Json) -> None:
        """Judges the list of what a member holds, when it begins to serve or at the end."""
        n, a, starting = e["node"], e["began"], e["why"] == "serving"
        has: dict[tuple[str, str], Rank] = {}
        for r in map(parse, e["records"]):
            has[r.key, r.owner] = max(r.rank, has.get((r.key, r.owner), r.rank))
        life, lying = self.life(n, a), max((x["n"] for x in self.lying if x["at"] <= a), default=0)
        members = [m for m in self.peer if any(x.at <= a and not x.nat for x in self.lives[m])]
        members += [m for m in self.liars if -m <= lying]
        since = life.at - 1 if starting else a - 60
        there = {m for m in self.peer if self.serving(m, since, a) and (n, m) not in self.blocked}
        for (owner, key), versions in self.versions.items():
            v = max((v for v in versions if v.at < a), key=lambda v: v.record.rank, default=None)
            # The list has only live records, and a renewal may pass its cursor.
            if not v or v.record.withdrawn or v.record.expires < e["at"] + 1000:
                continue
            r = v.record
            if any(w.n != r.n and w.ended > r.issued - 3 and w.began < e["at"] for w in self.words[owner, key]):
                continue
            lacks, about = (key, r.owner) not in has or has[key, r.owner] < r.rank, dict(e, key=key)
            if n in v.signers and self.keeps(n, v, a):
                self.rule("forgot", lacks, about, "owner", owner)
            offered = v.at < since and any(self.keeps(s, v, a) for s in v.signers & there)
            if offered and not self.during(since, a, *UNHEARD) and (not lacks or n in self.closest(key, members)[:20]):
                name = "behind" if starting else "unrepaired?"
                self.rule(name, lacks, about, "owner", owner, life.disk, f"{a - life.at:.0f} s after its start")
