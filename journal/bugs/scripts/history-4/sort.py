#!/usr/bin/env python3
"""sort.py history.jsonl: sorts the checker's complaints by what the history shows about them. It excuses none, and changes no verdict. Read those marked OTHER first."""
import collections, os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.environ["LANTERNWAY_BUGS"] + "/checked")
import check


class Judge(check.Judge):
    kinds = collections.defaultdict(list)

    def rule(self, name, broken, e, *more):
        super().rule(name, broken, e, *more)
        if broken and not name.endswith("?"):
            self.later.append((name, e, more, self.broken[name][-1]))

    def kind(self, name, e, more):
        at = e.get("began", e.get("at"))
        if name == "missing_in_partition":
            start, _, _, side = [f for f in self.faults if f[2] == "cut" and f[0] <= e["at"]][-1]
            o, key = more[1], check.stored(e["key"])
            before = max((v["record"] for v in self.versions[o, key] if v["at"] < start), key=lambda r: r.rank, default=None)
            if (o in side) != (e["node"] in side) and (not before or before.withdrawn or before.expires < e["at"] + 2):
                return "saved beyond the partition with no live version from before it, reader on the %s side" % ("cut-off" if e["node"] in side else "liars'")
        if name == "short_page" and e["pages"][0]["ended"] - at > 9.5:
            return "the call reached its deadline, and has a cursor"
        if name == "lapsed" and more[1] <= 30:
            return "a lifetime of 30 s"
        if name in ("watch_ended", "watch_behind"):
            last = self.watches[e["watch"]][-1:]
            if last and "data folder" in (last[0]["pages"][0]["detail"] or ""):
                return "stalled-disk-ends-watch"
        if name == "lot_of_liars":
            r = check.parse(e["signed"])
            newest = max((v["record"] for v in self.versions[e["node"], r.key]), key=lambda x: x.rank)
            if r.withdrawn or newest.withdrawn or newest.expires < self.end + 30 or r.expires < self.end + 30:
                return "the 8 closest receipts are liars', and the record has ended since"
            if sum(has.get((r.key, r.owner), ()) >= r.rank for has in self.ends) >= 3:
                return "the 8 closest receipts are liars', and honest members hold it at the end"
        return "OTHER"


Judge.later = []
j = Judge(check.load(sys.argv[1])).run()
j.ends = [{(r.key, r.owner): r.rank for r in map(check.parse, e["records"])} for e in j.events if e["kind"] == "held" and e["why"] == "end"]
for name, e, more, line in j.later:
    j.kinds[name, j.kind(name, e, more)].append(line)
print(os.path.basename(sys.argv[1]) + ":", len(set(j.tested) & set(check.RULES)), "of", len(check.RULES), "rules had cases")
for (name, kind), lines in sorted(j.kinds.items()):
    print("  %s %d: %s" % (name, len(lines), kind), *lines[::max(len(lines) // 4, 1)][:4] * (kind == "OTHER"), sep="\n      ")
