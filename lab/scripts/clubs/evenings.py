"""A small club gives no wrong answer over weeks of evenings.

Plays weeks of a small community without liars, lost disks or lost packets: members are on for a while, and then all
are off for hours or days.

    run clubs/evenings -- --seed=1 --members=12 --clients=2 --evenings=10 --on=0.7

Owners provide, update, withdraw and set pointers in each evening. Lookups are made all the while, and each is
judged:
  back     a reader gave an earlier word than it had given before
  stale    it gave an earlier word than the last confirmed one, while the owner or a signer had been on for 60 s
  denied   it said that there was nothing, at such a time
  failed   it timed out or was refused, at such a time
  moved    it gave another IP than the running owner's, at such a time
With "_early" the owner or a signer had been on for 5 to 60 s, and with "_all_off" for less or not at all. It exits
with 1 for any but "failed" without a suffix. It excuses neither an owner that knows no member's new IP, nor the
restore of a community's only member. A denial is "denied_waiting", and is excused, only in the limit for a folder
that is moved after 12 days: no version is live, the owner says that its records wait, it has run on its copy for
under 48 hours, and some member has not been on with it for a minute since, or was itself restored lately. These are
chances for each node and evening: --moves of a new IP (never the founder), --leaves of going off early, --restores
of a backup that is one evening old. With --earlier=PROGRAM the nodes begin as that, and are upgraded one by one.
--newcomers join in each evening, and each list has --padding further keys.
"""

import collections
import concurrent.futures
import datetime
import itertools
import json
import os
import random
import threading
import time

from harness import PROGRAM, address, each, ip, key, option, run, say
from harness.clubs import Club, findings, invite, word


HERE = "/ip4/0.0.0.0/tcp/6881"


def main(net, control):
    dice, numbers, lock = random.Random(option("seed", 1)), itertools.count(1), threading.Lock()
    members = net.found(option("members", 12))
    link = invite(members[0])
    nodes = members + [net.join(link, True) for _ in range(option("clients", 2))]
    by_peer, since = {n.peer: n for n in nodes}, {n: time.time() for n in nodes}
    slots = [
        (n, kind, key((n.i, kind, j)))
        for n in nodes
        for kind, j in [("one", 0), ("one", 1), ("list", 0), ("pointer", 0)]
    ] + [(n, "one", key("shared")) for n in nodes[:5]]
    words, seen, counts = collections.defaultdict(list), {}, collections.Counter()
    now, out = lambda: time.time() + net.minutes * 60, open(option("out", os.devnull), "w", buffering=1)
    note = lambda **e: out.write(json.dumps(dict(e, at=round(now(), 1), evening=evening)) + "\n")
    copies, is_up = {}, lambda n: time.time() - since.get(n, time.time()) >= 60
    stamp = lambda text: datetime.datetime.fromisoformat(text).timestamp()

    def write(slot):
        owner, kind, k = slot
        n, draw = next(numbers), dice.random()
        gone, renew, ttl = draw < 0.2 and bool(words[slot]), draw < 0.8, dice.choice([7200, 86400, 172800])
        w = dict(n=n, gone=gone, renew=renew, began=now(), ended=None, sure=False, signers=set(), expires=0, ttl=ttl)
        words[slot].append(w)
        if kind == "list":
            code, a = owner.call(
                "POST",
                "/v1/batch",
                dict(
                    {"withdraw": True} if gone else dict(addresses=[address(n), HERE], ttl_seconds=ttl, renew=renew),
                    keys=[key((k, i)) for i in range(option("padding", 0))] + [k],
                ),
            )
            w["sure"] = code == 202 and (renew or gone)
        else:
            path, body = (
                ("/v1/pointers/" + k, dict(value="v%d.invalid" % n))
                if kind == "pointer"
                else ("/v1/providers/" + k, dict(addresses=[address(n), HERE]))
            )
            code, a = (
                owner.call("DELETE", path)
                if gone
                else owner.call("PUT", path, dict(body, ttl_seconds=ttl, renew=renew))
            )
            w["sure"] = code == 200 or bool(a.get("findable"))
            if code == 200:
                w.update(signers={by_peer[r["peer"]] for r in a["receipts"]}, expires=stamp(a["expires"]))
            elif w["sure"] and not renew:
                w["expires"] = w["began"] + ttl
        w["ended"] = now()
        counts["writes", code, "findable" * bool(a.get("findable"))] += 1
        note(
            kind="write",
            owner=owner.i,
            how=kind,
            key=k[:8],
            n=n,
            gone=gone,
            renew=renew,
            ttl=ttl,
            code=code,
            detail=a.get("detail"),
            signers=sorted(s.i for s in w["signers"]),
        )

    def waits(owner):
        young = lambda n: n in copies and now() - (copies[n]["online"] or now()) < 48 * 3600
        unheard = young(owner) and [
            m for m in members if m is not owner and (m not in copies[owner]["met"] or young(m))
        ]
        return unheard and not all(map(is_up, members)) and "copied-folder" in findings(owner)

    def note_company():
        for owner, copy in list(copies.items()):
            if owner in since:
                copy["online"] = copy["online"] or now()
                copy["met"].update(m for m in members if is_up(m) and is_up(owner))

    def read(reader, slot):
        (owner, kind, k), began, clock, process = slot, time.time(), now(), reader.process
        before = seen.get((reader, slot), 0)
        answer = reader.call("GET", "/v1/pointers/%s/%s" % (owner.peer, k)) if kind == "pointer" else reader.find(k)
        got, verdicts = word(answer, owner), []
        if not process or reader.process is not process:
            return
        n = int(got[1:]) if str(got).startswith("v") else None
        if n:
            verdicts += ["back"] * (n < before)
            with lock:
                seen[reader, slot] = max(n, seen.get((reader, slot), 0))
        last = words[slot][-1] if words[slot] else None
        if last and last["sure"] and last["ended"] and last["ended"] < clock - 60:
            lasting = last["renew"] or last["gone"]
            live = last["expires"] > now() + 30
            keepers = [owner] * (lasting or live) + list(last["signers"]) * (live or last["gone"])
            up = max([began - since[m] for m in keepers if m in since] or [0])
            suffix = "" if up >= 60 else "_early" if up >= 5 else "_all_off"
            due = not last["gone"] and (live or (last["renew"] and began - since.get(owner, began) >= 60))
            if n and n < last["n"] + last["gone"]:
                verdicts.append("stale" + suffix)
            elif due and not n:
                suffix = suffix if live else ""
                suffix = "_waiting" if got == 404 and not live and waits(owner) else suffix
                verdicts.append(("denied" if got == 404 else "failed") + suffix)
            at = [a for r in answer[1].get("records") or [] if r["owner"] == owner.peer for a in r["addresses"]]
            if (
                n == last["n"]
                and at
                and began - since.get(owner, began) >= 60
                and last["renew"]
                and "/ip4/%s/tcp/6881" % owner.ip not in at
            ):
                verdicts.append("moved")
            counts["judged" + suffix] += due or bool(n)
        for v in verdicts:
            counts[v] += 1
            note(
                kind=v,
                reader=reader.i,
                reader_on=round(began - since.get(reader, began)),
                owner=owner.i,
                owner_on=round(began - since.get(owner, began)),
                how=kind,
                key=k[:8],
                got=got,
                before=before,
                last=last and last["n"],
                took=round(time.time() - began, 1),
                detail=answer[1].get("detail"),
            )

    def read_absent(reader):
        if time.time() - since.get(reader, time.time()) >= 60:
            process, (code, answer) = reader.process, reader.find(key(dice.random()))
            note(kind="absent", reader=reader.i, code=code, reason=answer.get("reason"))
            counts["absent", code] += reader.process is process

    def restore(node):
        """Only the backup's standing offers are renewed, and the node may forget what it has read and signed for."""
        node.disk.restore()
        copies[node] = dict(online=None, met=set())
        note(kind="restored", node=node.i)
        for slot in slots:
            seen.pop((node, slot), None)
            had, last = backups[node].get(slot), (words[slot] or [None])[-1]
            if last and last is not had:
                last["signers"].discard(node)
                if slot[0] is node and not (had and had["renew"] and not had["gone"]):
                    last["renew"] = False

    backups, ips = {}, itertools.cycle(range(60, 500))
    for evening in range(option("evenings", 10)):
        if evening:
            gap = dice.choice(
                [int(m) for m in option("gaps", "10,45,180,540,540,900,900,1800,4400,19000,23000").split(",")]
            )
            since.clear()
            each(lambda n: n.kill() if dice.random() < 0.3 else n.stop(), net.up())
            net.minutes += gap
            for node in nodes:
                if node in backups and dice.random() < option("restores", 0.0):
                    restore(node)
                elif option("restores", 0.0):
                    node.disk.backup()
                    backups[node] = {slot: words[slot][-1] for slot in slots if words[slot]}
                if dice.random() < 0.3:
                    node.program = PROGRAM
                if node.i and node in members and dice.random() < option("moves", 0.0):
                    node.ip = ip(next(ips))
            on = [n for n in nodes if dice.random() < option("on", 0.7) or len(members) == 1 and not n.i] or members[:2]
            note(kind="evening", gap=gap, on=[n.i for n in on], ips=[n.ip for n in on])

            def start(node):
                time.sleep(dice.choice([0, 2, 5, 10, 20]))
                node.start().ready()
                since[node] = time.time()
                if dice.random() < option("leaves", 0.0):
                    time.sleep(dice.uniform(1, 60))
                    del since[node]
                    node.stop()
                    note(kind="left", node=node.i)

            def welcome():
                time.sleep(dice.uniform(25, 50))
                node = net.join(invite(dice.choice(list(since))))
                nodes.append(node), members.append(node)
                by_peer[node.peer], since[node] = node, time.time()
                note(kind="joined", node=node.i)

            threading.Thread(target=each, args=(start, on, 64)).start()
            [threading.Thread(target=welcome).start() for _ in range(option("newcomers", 0))]
        end = time.time() + (100 if evening else 30)
        with concurrent.futures.ThreadPoolExecutor(150) as pool:
            todo = dice.sample(slots, len(slots) // (5 if evening else 1))
            while time.time() < end:
                up = list(since)
                note_company()
                if up:
                    pool.submit(read, dice.choice(up), dice.choice(slots))
                    dice.random() < 0.1 and pool.submit(read_absent, dice.choice(up))
                    if todo and (not evening or dice.random() < 0.025) and todo[-1][0] in since:
                        pool.submit(write, todo.pop())
                    elif todo:
                        todo.insert(0, todo.pop())
                time.sleep(1 / option("rate", 8))
        say(
            "evening",
            evening,
            "day %.1f" % (net.minutes / 1440),
            len(since),
            "on",
            {k: v for k, v in counts.items() if v},
        )
    return ", ".join("%s %d" % (v, counts[v]) for v in ("back", "stale", "denied", "moved") if counts[v])


run(main, 3600, Club)
