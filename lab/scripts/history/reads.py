"""The rules for lookups and watches.

Unconfirmed records are held to every promise but freshness, and bind their reader as any other does. They are never a
success, and never answer the rule "lost".
"""

import re
from collections import defaultdict

from harness.records import Rank, Record, stored
from harness.tools import ROOT, Json

from .timeline import NEVER, Sighting, Standing, Timeline, Word, overlaps, parse

REASONS = re.findall(r"^\| `([a-z_]+)` \|", (ROOT / "docs/unconfirmed.md").read_text().split("## Reasons")[1], re.M)
MAX_AGE = 10  # For how many seconds a gateway may give an answer with records again
COMMANDS, THROUGH_GATEWAYS = ("light", "via"), ("gateway", "via")


def looked_up(e: Json) -> float:
    """Returns the earliest that the lookup behind an answer may have begun. An answer without records has its own."""
    p = e["pages"][0]
    if e["how"] == "gateway" and p["age"] is not None and p["records"]:
        return float(p["began"] - min(p["age"] + 1, MAX_AGE))
    return float(p["began"] - MAX_AGE * (e["how"] == "via" and bool(p["records"])))


class Reads(Timeline):
    def __init__(self, events: list[Json]):
        super().__init__(events)
        self.watches: dict[int, list[Json]] = defaultdict(list)
        # By key and owner, when a record that was due was looked for, and whether it was found
        self.tries: dict[tuple[str, int], list[tuple[float, bool]]] = defaultdict(list)

    def read(self, e: Json) -> None:
        """Judges a lookup with all its pages, or one line of a watch."""
        pages = e["pages"]
        a, b = pages[0]["began"], pages[-1]["ended"]
        e["began"], healed = a, self.healed(a, b)
        for p in pages:
            self.page(e, p, healed)
            self.unconfirmed(e, p)
        self.darkness(e)
        if e["how"] == "watch":
            self.watches[e["watch"]].append(e)
            if not self.steady(e["node"], a, b):
                return  # When its lookup began is not known.
        records = [j for p in pages for j in p["records"]]
        self.rule("twice", len({j["owner"] for j in records}) < len(records), e)
        whole = pages[-1]["code"] in (200, 404) and not pages[-1]["next"]
        if not e["key"].startswith("peer"):
            self.outcome(e, self.freshness(e, self.by_owner(records), whole))
        elif whole and healed:
            self.address(e, [j["addresses"] for j in records])

    def by_owner(self, records: list[Json]) -> dict[int | str, Record]:
        return {self.index.get(j["owner"], j["owner"]): parse(j["signed"]) for j in records}

    def on_page(self, p: Json) -> set[int]:
        return {self.index.get(j["owner"], -1) for j in p["records"]}

    def page(self, e: Json, p: Json, healed: bool) -> None:
        took, code, how = p["ended"] - p["began"], p["code"], e["how"]
        steady = self.steady(e["node"], p["began"], p["ended"])
        if steady and how not in ("bulk", "watch"):
            second = how in COMMANDS and "/" not in e["key"] and not p["records"]  # It then tries an info hash.
            late = took > 11 + 2 * e["online"] + 10 * second
            self.rule("overdue", late, e, f"{took:.1f} s", code, e["limit"], e["online"])
        if steady:
            misfit = how in ("bulk", *COMMANDS) and (code == 503 or (code == 200) != bool(p["records"]))
            documented = code in (200, 404, 503, 504) or (how, code) == ("gateway", 429)
            undocumented = not documented or len(p["records"]) > e["limit"]
            self.rule("status", undocumented or misfit, e, code, p["detail"])
        for j in p["records"] + p["early"]:
            self.record(e, p, j, steady)
        if e["online"]:
            self.presence(e, p, steady, healed)

    def record(self, e: Json, p: Json, j: Json, steady: bool) -> None:
        n, r, ended = e["node"], parse(j["signed"]), p["ended"]
        shown = (stored(e["key"]), j["owner"], (j["seq"], j["renewal"]))
        self.rule("forged", not self.authentic(r) or r.withdrawn or (r.key, r.owner, r.rank) != shown, e)
        returned = max(ended - 1, p["began"]) if steady and j in p["records"] else p["began"]
        dated = steady or e["how"] != "watch"
        self.rule("expired", dated and r.expires <= returned + self.life(n, ended).clock, e, ended - r.expires)
        self.seen[n, r.key, r.owner].append(Sighting(p["began"] if dated else 0, ended, r.rank, e))
        o, w = self.index.get(r.owner, -1), self.word_of(r, e["key"])
        if o < 0 or e["key"].startswith("peer"):
            return
        asked = w and w.ask and w.node == o and w.began <= ended
        said = w and asked and all(j.get(f) == w.ask.get(f) for f in ("addresses", "value"))
        self.rule("invented", not said, e, "owner", o)
        if w and said:
            once = not w.ask["renew"] and w.saved < NEVER
            latest = (w.saved if once else ended) + w.ask["ttl_seconds"] + 4
            restarted = once and not self.steady(o, w.began, w.saved + 1)
            forgot = not self.remembers(o, min(w.saved, ended), ended)
            name = "prolonged_after_a_restart?" if restarted or forgot else "prolonged"
            self.rule(name, r.expires > latest, e, "owner", o, "word", w.n, f"by {r.expires - latest:.0f} s")

    def presence(self, e: Json, p: Json, steady: bool, healed: bool) -> None:
        a, b = p["began"], p["ended"]
        order = [(True, None, False).index(j.get("online")) for j in p["records"]]
        self.rule("online_order", order != sorted(order), e)
        for j in p["records"]:
            o = self.index.get(j["owner"], -1)
            if o >= 0 and j.get("online"):
                self.rule("false_online", not overlaps(self.lives[o], a - 67, b), e, "owner", o)
            if o >= 0 and self.steady(o, a - 70, b) and steady:
                name = "false_offline" if healed else "false_offline_in_outage?"
                self.rule(name, j.get("online") is False, e, "owner", o, "nat" if self.life(o, a).nat else "")

    def later_words(self, owner: int, r: Record, key: str) -> list[Word]:
        """Returns the saved words that the owner began after the call that a record came from."""
        w = self.word_of(r, key)
        return [x for x in self.words[owner, stored(key)] if w and w.ended < x.began and x.versions]

    def unconfirmed(self, e: Json, p: Json) -> None:
        n, a, b, shown = e["node"], p["began"], p["ended"], p["unconfirmed"]
        if e["key"].startswith("pointer"):  # These have the form of providers' records, with no addresses.
            shown = [{f: value for f, value in j.items() if (f, value) != ("addresses", [])} for j in shown]
        if p["code"] == 504 or shown:
            bare = p["code"] == 504 and not p["next"] and not p["records"]
            good = bare and len(shown) <= 20 and p["reason"] in REASONS
            self.rule("unsettled_form", not good, e, p["code"], repr(p["reason"]), p["detail"])
        if shown:
            self.rule("twice", len({j["owner"] for j in shown}) < len(shown), e, "unconfirmed")
        for j in shown:
            self.record(e, dict(p, records=shown), j, self.steady(n, a, b))
            r = parse(j["signed"])
            o = self.index.get(r.owner, -1)
            later = self.later_words(o, r, e["key"])
            outranked = [x for x in later if x.saved < a - 60 and x.versions[0].record.rank < r.rank]
            above = [x.n for x in outranked if self.survives(x.versions[0], a, b)]
            self.rule("revived", above, e, "unconfirmed; owner", o, "got word", r.n, "above", above)
            if o == n:
                withdrawals = [x for x in later if not x.ask and x.code == 200 and x.ended < a]
                self.rule("shown_withdrawn", any(self.remembers(n, x.began, b) for x in withdrawals), e)

    def darkness(self, e: Json) -> None:
        """Tells a record that readers lost from one whose receipts were late, which "lapsed" does not.

        An answer that is whole or says just_expired must have each owner who has run for 30 s with a saved word to
        renew, whether or not any renewal has been saved.
        """
        a, last = e["began"], e["pages"][-1]
        b, code = last["ended"], last["code"]
        whole = code in (200, 404) and not last["next"] and e["how"] in ("single", "walk")
        if not (whole or (code, last["reason"]) == (504, "just_expired")) or overlaps(self.outages, a - 30, b):
            return
        shown = {self.index.get(j["owner"]) for p in e["pages"] for j in p["records"] + p["unconfirmed"]}
        for o in self.owners[e["key"]]:
            words = [w for w in self.words[o, stored(e["key"])] if w.began < b]
            for w in words[-1:]:
                lasting = w.ask.get("renew") and w.saved < a and all(x.ended < w.began for x in words[:-1])
                if lasting and self.steady(o, a - 30, b) and self.remembers(o, w.began, b):
                    self.rule("dark?", o not in shown, e, "owner", o, "ttl", w.ask["ttl_seconds"], code, last["reason"])

    def address(self, e: Json, got: list[list[str]]) -> None:
        """Judges a whole answer for a peer's own record."""
        o, a, b = self.index[e["key"][5:]], looked_up(e), e["pages"][-1]["ended"]
        if not self.steady(o, a - 75, b) or self.life(o, a).nat:
            return
        if not any(self.survives(v, a, b) for v in self.versions[o, stored(e["key"])][-1:]):
            return
        life, moves = self.life(o, a), [m for m in self.moves[o] if m["at"] < e["at"]]
        has = moves[-1]["has"] if moves else {"4": life.ip}
        now = [f"/ip{version}/{host}/udp/{life.port}" for version, host in sorted(has.items())]
        settled = not moves or moves[-1]["at"] < a - 75
        self.rule("wrong_address", settled and got != [now], e, o, *now, got)

    def freshness(self, e: Json, got: dict[int | str, Record], whole: bool) -> list[int]:
        """Holds an answer against what each owner has saved. Returns the owners who have been due for a minute."""
        key, first, last = e["key"], e["pages"][0], e["pages"][-1]
        a, b, owed = looked_up(e), last["ended"], []
        healed, on = self.healed(a, b), self.on_page(first)
        short = first["code"] == 200 and first["next"] and len(first["records"]) < e["limit"]
        for o in self.owners[key]:
            standing, r = self.standing(o, key, a, b), got.get(o)
            only_liars = standing and all(s < 0 for s in standing.version.signers)  # No copy was then destroyed.
            if r and standing and (only_liars or self.survives(standing.version, a, b)):
                self.version(e, o, r, standing)
            due = standing and standing.due
            if whole and (due or self.due(o, key, a, b)):
                name = "missing_in_partition" if self.during(a - 15, b, "cut") else "missing"
                answer = f"code {last['code']} limit {e['limit']} pages {len(e['pages'])} got {len(got)}"
                self.rule(name, not r, e, "owner", o, answer, "" if due else "saved lately")
            if not due:
                continue
            owed.append(o)
            if healed and (r or whole or last["code"] == 504) and e["how"] not in THROUGH_GATEWAYS:
                self.tries[key, o].append((a, bool(r)))
            if healed and short and self.steady(e["node"], a, b):
                size = f"{len(first['records'])} of {e['limit']} in {first['ended'] - a:.1f} s"
                self.rule("short_page", o not in on, e, "owner", o, size)
        return owed

    def version(self, e: Json, o: int, r: Record, standing: Standing) -> None:
        a, b, (base, version, _) = looked_up(e), e["pages"][-1]["ended"], standing
        about = f"owner {o} saved word {base.n} at {version.at - self.zero:.1f} got word {r.n}"
        self.rule("stale" if self.healed(a, b) else "stale_in_outage?", r.rank < version.record.rank, e, about)
        later = self.later_words(o, r, e["key"])
        above = [x.n for x in later if x.saved < a - 60 and x.versions[0].record.rank < r.rank]
        self.rule("revived", above, e, "owner", o, "got word", r.n, "above", above)
        w = self.word_of(r, e["key"])
        failed_once = w and w.code == 503 and not w.ask["renew"] and not w.answer.get("findable")
        replaced = w and failed_once and base.ask.get("renew") and base.ended < w.began and w.ended < a - 60
        stands = replaced and self.steady(o, base.began, b) and not self.during(a - 60, b)
        self.rule("failed_once_stands", stands, e, about)

    def outcome(self, e: Json, owed: list[int]) -> None:
        """Counts a lookup's wait, and judges who has the places on its first page."""
        key, first, a, b = e["key"], e["pages"][0], e["began"], e["pages"][-1]["ended"]
        healed, on, code = self.healed(a, b), self.on_page(first), first["code"]
        honest = any(o >= 0 for o in on)
        if self.steady(e["node"], a, first["ended"]) and (owed or not self.owners[key]) and e["how"] != "watch":
            when = "in or after an outage" if not healed else "under strain" if self.during(a - 15, b) else "healed"
            good = code == 200 and (e["limit"] < 20 or honest) if owed else code in (200, 404)
            kind = f"{'live' if owed else 'absent'} keys, {when}{self.way(e)}"
            self.waits[kind].append((first["ended"] - a, good))
            self.rule("failed?", when == "healed" and not good and "bad" not in kind, e, code, first["detail"])
        if owed and healed and code == 200 and len(first["records"]) >= 20:
            self.rule("buried", not honest, e)
            for o in self.owners[key][:6] if key in self.big and e["limit"] == 20 else []:
                if o in owed:
                    self.rule("senior", o not in on, e, "owner", o, "online" if e["online"] else "")

    def way(self, e: Json) -> str:
        """Names the lookups that are counted apart. A gateway that lies or is down may leave them unconfirmed."""
        a, b = e["began"], e["pages"][-1]["ended"]
        if e.get("beside_liar") or not all(self.steady(n, a, b) for n in e.get("doors", [])):
            return ", beside a bad gateway"
        return ", through gateways" if e["how"] in THROUGH_GATEWAYS else ", in bulk" if e["how"] == "bulk" else ""

    def bulk(self, e: Json) -> None:
        if self.steady(e["node"], e["began"] - 2, e["at"] + 1):
            good = e["whole"] and sorted(e["indexes"]) == list(range(e["keys"]))
            self.rule("bulk_lines", not good, e, len(e["indexes"]), "of", e["keys"])

    def unwatched(self, e: Json) -> None:
        began = e["code"] == 200 and e["at"] < self.end
        self.rule("watch_ended", began and self.life(e["node"], e["began"]).until > e["at"] + 1, e)

    def watch(self, lines: list[Json]) -> None:
        """Every 10 s, what a watch showed last must be what has stood for 75 s."""
        n, key = lines[0]["node"], lines[0]["key"]
        self.watch_order(lines, ["records"])
        for t in range(int(lines[0]["at"]) + 75, int(min(self.life(n, lines[0]["at"]).until, self.end)), 10):
            if not self.steady(n, t - 75, t) or self.during(t - 75, t):
                continue
            e = [line for line in lines if line["at"] <= t][-1]
            p, now, since = e["pages"][0], dict(e, began=t), f"last line at {e['at'] - self.zero:.1f}"
            got, old = self.by_owner(p["records"]), e["at"] < t - 75
            self.rule("watch_expired", any(r.expires < t - 25 for r in got.values()), now, since)
            self.rule("watch_behind", p["code"] > 404 and old, now, "still failing;", since)
            for o in self.owners[key] if p["code"] <= 404 else []:
                standing = self.standing(o, key, t - 75, t, 0)
                if standing and o in got and self.survives(standing.version, t - 75, t):
                    behind = got[o].rank < standing.version.record.rank
                    self.rule("watch_behind", behind, now, "owner", o, "is old;", since)
                elif standing and standing.due and (not p["next"] or (len(got) < 20 and old)):
                    self.rule("watch_behind", o not in got, now, "owner", o, "is lacking;", since)
        self.watch_order(lines, ["records", "unconfirmed"], "with unconfirmed")

    def watch_order(self, lines: list[Json], fields: list[str], *note: str) -> None:
        top: dict[str, Rank] = {}
        for e in lines:
            for r in (parse(j["signed"]) for f in fields for j in e["pages"][0][f]):
                self.rule("rollback", r.rank < top.get(r.owner, r.rank), e, *note)
                top[r.owner] = r.rank
