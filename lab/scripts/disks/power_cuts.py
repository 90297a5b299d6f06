"""A loss of power loses nothing that a member has signed for.

Nine members and an owner of 18,000 long records lose power again and again, while the records move to `held` and
are updated or withdrawn there.

After each cut the members start with the network down, so that nobody can repair them, and must hold all that they
have signed for. Some cuts come during a start, or while the disk is full or dead. At the end a new reader must
get each key's last saved word. --forget puts one member's disk back by a round, to show that the check can fail.
"""

import collections
import json
import os
import random
import sys
import time

import harness
from harness import Node, each, option, run, say, wait
from harness.disks import Disk
from harness.records import parse, stored


MIRRORS = ["https://mirror%d.invalid/%s" % (i, (harness.key(i) * 3)[:160]) for i in range(4)]


def main(net, control):
    r = random.Random(option("seed", 1))
    net.disk = lambda path: Disk(path, "400M")
    net.flags += ["--upload-cap", "0"]
    members = net.grow(9)
    owner = net.new()
    owner.flags = ["--receipts", owner.data + ".receipts"]
    net.replies_only([owner])
    net.grow([owner])
    net.settle(members)
    keys, signed, last, wrong, at = (
        [harness.key(i) for i in range(option("keys", 18000))],
        collections.defaultdict(dict),
        {},
        [],
        [0],
    )
    ended = {}  # By stored key, the round of its last withdrawal, which comes before that round's offers

    def receipts():
        with open(owner.data + ".receipts", "rb") as f:
            f.seek(at[0])
            for line in f:
                try:
                    p = json.loads(line)
                except ValueError:
                    continue
                v = parse(p["signed"])
                for c in p["receipts"] if v.key.startswith("01") else []:
                    signed[c["peer"]][v.key] = max(signed[c["peer"]].get(v.key, ()), (v.rank, v.n or -1))
            at[0] = f.tell()

    def tell(some, n):
        ask = dict(addresses=[harness.address(n)] + MIRRORS, ttl_seconds=7200) if n else dict(withdraw=True)
        for i in range(0, len(some), 1000):
            code, _ = owner.call("POST", "/v1/batch", dict(ask, keys=some[i : i + 1000]))
            last.update(dict.fromkeys(some[i : i + 1000], n if code == 202 else "?"))

    def cut(nodes):
        each(lambda n: n.send(9), nodes)
        each(
            lambda n: (
                getattr(n, "dead", False) or n.disk.unplug(),
                n.kill(),
                n.disk.reboot(),
                setattr(n, "dead", False),
            ),
            nodes,
        )

    wait(lambda: owner.role() == "client", 60, "the owner")
    tell(keys, 1)
    wait(lambda: any(os.path.isdir(n.data + "/held") for n in members), 400, "the move to held", 0.005)
    end, n = time.time() + option("seconds", 400), 1
    while time.time() < end:
        how = "move" if n == 1 else r.choice(["plain", "plain", "start", "full", "dead"])
        n, ill = n + 1, r.sample(members, 2)
        if how != "move":
            withdrawn = r.sample(keys, 300)
            ended.update(dict.fromkeys(map(stored, withdrawn), n))
            tell(withdrawn, 0)
            tell(r.sample(keys, 6000), n)
            time.sleep(r.uniform(2, 12))
        if how == "full":
            [m.disk.fill(True) for m in ill]
            time.sleep(r.uniform(1, 4))
            [m.disk.fill(False) for m in ill]
            time.sleep(r.uniform(0, 8))
        if how == "dead":
            ill[0].disk.unplug()
            ill[0].dead = True
            time.sleep(3)
        control or cut(members + [owner])
        each(Node.kill, members + [owner])
        mend = net.drop("ip daddr 198.18.0.0/15")
        if "--forget" in sys.argv:
            members[0].disk.backup() if n == 2 else members[0].disk.restore()
        if how in ("start", "move") and not control:
            each(lambda m: (m.start(), time.sleep(r.uniform(0, 1.5)), cut([m])), members + [owner])
        receipts()
        net.grow(members, 0)

        # The list leaves out withdrawals. So a key may be absent only if it was withdrawn after the offer that the
        # member has signed for, or if the member has signed for the withdrawal, whose number is -1.
        def lacks(m):
            have = {v.key: v.rank for v in (parse(x["signed"][:124]) for x in m.held())}
            return sum(
                have[k] < rank if k in have else ended.get(k, 0) <= word for k, (rank, word) in signed[m.peer].items()
            )

        lost = each(lacks, members, 3)
        say(
            how,
            "signed",
            [len(signed[m.peer]) for m in members],
            "lacks",
            lost,
            "files",
            [len(os.listdir(m.data + "/held")) if os.path.isdir(m.data + "/held") else 0 for m in members],
            [m.status().get("disk_error") for m in members if m.status().get("disk_error")],
        )
        sum(lost) and wrong.append("%d signed versions were lost in a cut of the kind %s" % (sum(lost), how))
        mend()
        net.grow([owner])
        net.settle(members, 120)
    wait(lambda: owner.status().get("unsaved") == 0 and owner.role() == "client", 400, "all to be saved", 2)
    time.sleep(62)
    reader, sample = net.grow(1)[0], r.sample(keys, 3000)
    code, text = reader.raw("POST", "/v1/lookups?online=false", {"keys": sample}, 200)
    got = collections.Counter()
    for a in map(json.loads, text.splitlines()):
        want = last[sample[a["index"]]]
        got[
            "time-out"
            if a["status"] == 504
            else "right"
            if want == "?"
            or [x["addresses"][0] for x in a.get("records") or []] == [harness.address(want)] * bool(want)
            else "wrong"
        ] += 1
    say(dict(got))
    return "; ".join(wrong + ["%d wrong answers" % got["wrong"]] * bool(got["wrong"]))


run(main, 1500)
