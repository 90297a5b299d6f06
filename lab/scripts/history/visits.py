"""The rules for visitors. What they read through a gateway is also held to the rules for all lookups."""

from collections import defaultdict

from harness.records import stored
from harness.tools import Json

from .reads import MAX_AGE, Reads
from .timeline import parse


class Visits(Reads):
    def __init__(self, events: list[Json]):
        super().__init__(events)
        self.denied: dict[tuple[int, str], float] = {}  # When a gateway last said "not found" for a key
        self.follows: dict[int, list[Json]] = defaultdict(list)

    def read(self, e: Json) -> None:
        super().read(e)
        p = e["pages"][0]
        if e["how"] == "gateway" and p["code"] and self.steady(e["node"], p["began"], p["ended"]):
            self.age(e, p)
            self.denial(e, p)
            self.own_publish(e, p)

    def age(self, e: Json, p: Json) -> None:
        if p["code"] != 200 or p["age"] is None:
            self.rule("gateway_age", p["age"] is not None or p["cache"] != "no-store", e, p["code"], p["cache"])
            return
        left = int(p["cache"].removeprefix("max-age="))
        until = p["began"] + left + self.life(e["node"], p["began"]).clock
        outlasts = any(parse(j["signed"]).expires < until for j in p["records"])
        self.rule("gateway_age", p["age"] + left > MAX_AGE or outlasts, e, "age", p["age"], p["cache"])

    def denial(self, e: Json, p: Json) -> None:
        """Judges the answer that follows a "not found", once a record has been saved."""
        n, key, a, b = e["node"], e["key"], p["began"], p["ended"]
        lately = self.denied.get((n, key), 0) > a - MAX_AGE
        if lately and any(self.due(o, key, a, b) for o in self.owners[key]) and not self.during(a - 15, b, "cut"):
            self.rule("denial_reused", p["code"] == 404, e)
        if p["code"] == 404:
            self.denied[n, key] = b

    def own_publish(self, e: Json, p: Json) -> None:
        for w in self.words[e["node"], stored(e["key"])] if p["age"] is not None else []:
            if w.ask and w.code == 200 and p["began"] - MAX_AGE < w.ended < p["began"]:
                self.rule("kept_after_publish", p["ended"] - p["age"] < w.began, e, "age", p["age"], "word", w.n)

    def following(self, e: Json) -> None:
        self.follows[e["node"]].append(e)

    def screened(self, e: Json) -> None:
        n = e["node"]
        earlier = (f for f in self.follows[n] if f["at"] < e["began"])
        if any(self.remembers(n, f["began"], e["at"]) and self.remembers(n, f["at"], e["at"]) for f in earlier):
            self.rule("blocked_shown", e["shown"], e)

    def announced(self, e: Json) -> None:
        a, b, visitor = e["began"], e["at"], e.get("visitor")
        known = {e["member"], visitor["address"]} if visitor else {e["member"]}
        self.rule("tracker_stranger", set(e["peers"]) - known, e, e["peers"])
        if e["warned"] or not self.healed(a, b) or not self.steady(e["node"], a, b):
            return
        if any(self.survives(v, a, b) for v in self.versions[e["owner"], parse(e["signed"]).key]):
            self.rule("tracker_missing", e["member"] not in e["peers"], e, "lacks the member", e["owner"])
        if visitor and self.steady(visitor["node"], visitor["began"] - 5, b) and not self.during(a - 120, b):
            lacks = visitor["address"] not in e["peers"]
            self.rule("tracker_missing", lacks, e, "lacks the visitor of", visitor["node"])

    def got(self, e: Json) -> None:
        saved = any(self.survives(v, e["began"], e["at"]) for v in self.versions[e["owner"], stored(e["key"])])
        right = e["file"] == ("right" if e["exit"] == 0 else "none") and e["exit"] in (0, 1, 3)
        self.rule("fetched", not right or (saved and e["exit"] == 1), e, "exit", e["exit"], e["file"], e["detail"])
        if saved and self.healed(e["began"], e["at"]):
            self.waits["downloads, healed"].append((e["at"] - e["began"], e["exit"] == 0))
