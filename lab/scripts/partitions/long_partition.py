"""A long partition with liars on both sides gives no false denial, false "saved" or wrongly whole page.

Each side writes single records, libraries and offers of a hot key. Members, a gateway and light clients read them on
both sides, during the partition and as it heals. --out names a file for the calls. --control makes no partition.
It takes 56 minutes. --minutes, --nodes, --liars and --small (the honest members who are cut off) give other sizes.
Caches take --nodes=160 --liars=40 --small=65 --owners=7 --hot=80, which is the small side's rate in bursts.
"""

import http.client
import itertools
import json
import subprocess
import threading
import time
from collections import Counter, defaultdict

from harness import PROGRAM, Gang, address, each, key, need, often, option, run, say
from harness.answers import dice
from harness.clubs import invite
from harness.net import ips
from harness.records import parse
from harness.tools import chain, table

HOT, PORT, GROUPS = key("hot"), 8443, (1001, 1002)
numbers, lock, out = itertools.count(1), threading.Lock(), open(option("out", "/dev/null"), "w")
owed = defaultdict(dict)  # By key and owner, the number of the latest saved word, when it was saved, and its kind
tally, wrong, phase = Counter(), Counter(), ["before"]
kinds, owners = defaultdict(list), {}


def note(**fields):
    with lock:
        print(json.dumps({"at": time.time(), "phase": phase[0], **fields}), file=out, flush=True)


def count(*what):
    tally[" ".join(map(str, what))] += 1


def blame(what, **fields):
    wrong[what] += 1
    note(wrong=what, **fields)
    if wrong[what] < 3:
        say("WRONG", what, fields)


def confirm(kind, side, owner, k, n, during):
    if k not in owed:
        kinds[kind, side].append(k)
    owners[owner.peer] = owner
    owed[k][owner.peer] = n, time.time(), f"{kind}{side}"
    if side == 0 and during == phase[0] == "cut" and not CONTROL:
        blame(f"{kind} saved on the small side", key=k, node=owner.i)


def write(kind, side, owner, k, ttl=7200):
    n, during, began = next(numbers), phase[0], time.time()
    code, answer = owner.put(k, [address(n)], ttl)
    note(put=k, node=owner.i, n=n, began=began, code=code, answer={**answer, "receipts": None})
    count(during, "put on", side, code, "findable" if answer.get("findable") else "")
    if code == 200:
        confirm(kind, side, owner, k, n, during)


def shelve(side, owner, size, ttl=7200, kind="library"):
    n = next(numbers)
    keys, end = [key(f"{n}/{i}") for i in range(size)], time.time() + 200
    during = phase[0]
    owner.batch(keys, addresses=[address(n)], ttl_seconds=ttl)
    while keys and time.time() < end:
        time.sleep(2)
        done = [p["key"] for p in owner.progress(keys) if p["saved"]]
        for k in done:
            confirm(kind, side, owner, k, n, during)
            count(during, "library key saved on", side)
        keys = [k for k in keys if k not in done]
        if done:
            note(shelved=done, node=owner.i, n=n)


def read(how, side, k, ask, who):
    due, began, during = dict(owed.get(k, {})), time.time(), phase[0]
    code, page = ask(k)
    got = {r["owner"]: parse(r["signed"]) for r in page.get("records") or []}
    brief = {"key": k, "who": who, "began": began, "code": code, "reason": page.get("reason"), "next": page.get("next")}
    note(read=how, side=side, got={o[:8]: r.n for o, r in got.items()}, **brief)
    whole = code in (200, 404) and not page.get("next")
    count(during, how, "on", side, "whole" if whole else "cursor" if code == 200 else code)
    for owner, (n, at, kind) in due.items():
        if kind.startswith("brief") and whole and owner not in got and not owners[owner].saved([k]):
            continue  # Its owner does not call the renewal saved.
        age = "old" if began - at > 60 else "young"
        if whole and owner not in got and (age == "old" or (how != "gateway" and k != HOT)):
            blame(f"{during}: {how} on {side} denies {age} {kind}", **brief)
        elif owner in got and got[owner].n < n and age == "old":
            blame(f"{during}: {how} on {side} settles stale {kind}, whole={whole}", **brief)
    if any(r.expires < began or r.withdrawn for r in got.values()):
        blame("expired", **brief)


def visit(door, k):
    connection = http.client.HTTPConnection(door.ip, PORT, timeout=30, source_address=("198.19.254.1", 0))
    try:
        connection.request("GET", f"/v1/providers/{k}?online=false")
        response = connection.getresponse()
        return response.status, json.loads(response.read())
    except (OSError, ValueError):
        return 0, {}


def light(net, link, side, k):
    folder = f"{net.folder}/light{side}-{next(numbers) % 3}"
    line = [PROGRAM, "find", k, "--json", "--network", link, "--data", folder]
    done = subprocess.run(line, text=True, capture_output=True, env=net.environment(), group=GROUPS[side])
    return {0: 200, 1: 404, 3: 504}.get(done.returncode, 0), json.loads((done.stdout.splitlines() or ["{}"])[-1])


def some_key():
    return dice.choice(dice.choice(list(kinds.values()))) if dice.random() < 0.9 else key(dice.random())


def split(net, sides):
    marks = [f"meta skgid {g} meta mark set {g}" for g in GROUPS]
    table("ip marks", chain("out", "output", marks))
    rules = [f"ip saddr {ips(sides[i])} ip daddr {ips(sides[1 - i])}" for i in (0, 1)]
    return net.drop(*rules, *[f"meta mark {GROUPS[i]} ip daddr {ips(sides[1 - i])}" for i in (0, 1)])


def report(sides):
    say(phase[0], "lists:", [[n.status().get("contacts") for n in side[:3]] for side in sides], dict(wrong))


def main(net, control):
    global CONTROL
    CONTROL, minutes, small = control, option("minutes", 50), option("small", 13)
    net.admit_light_clients()
    nodes = [net.new() for _ in range(option("nodes", 32))]
    mixed = nodes[0:4:2] + nodes[4:] + nodes[1:4:2]
    sides = [mixed[:small], mixed[small:]]
    doors = [side[2] for side in sides]
    for door in doors:
        door.flags += ["--gateway", f"{door.ip}:{PORT}"]
    gang = Gang(net).mint(option("liars", 8))
    net.grow(nodes[:4])
    net.bootstrap = nodes[:4]
    net.grow(nodes[4:])
    net.settle()
    gang.play(len(gang.liars), option("behave", "withhold,replay,bluff"), nodes)
    time.sleep(30)
    links = [invite(side[0]) for side in sides]
    for s, side in enumerate(sides):
        each(lambda i: write("single", s, side[i], key(f"{s}{i}")), range(10), 4)
        each(lambda i: write("brief", s, side[i], key(f"brief{s}{i}"), 300), range(5), 4)
        each(lambda owner: write("hot", s, owner, HOT), side[-option("owners", 1) :])
        shelve(s, side[3], 100)
        shelve(s, side[4], 20, 300, "brief library")
    need(len(owed) > 250, "the first records were not saved")
    report(sides)
    mend = (lambda: None) if control else split(net, sides)
    time.sleep(0.2)
    phase[0], seconds, threads = "cut", minutes * 60 + option("after", 240), []

    def start(function, *args):
        threads.append(threading.Thread(target=function, args=args, daemon=True))
        threads[-1].start()

    def member(s, k):
        node = dice.choice(sides[s])
        read("member", s, k, lambda k: node.find(k, "explain=true" * (k == HOT)), node.i)

    def single(s):
        k = some_key() if dice.random() < 0.4 else key(dice.random())
        fresh = [n for n in sides[s][5:] if n.peer not in owed.get(k, {})]
        if k != HOT and len(owed.get(k, {})) < 10:
            write("added" if k in owed else "new", s, dice.choice(fresh), k)

    def bursts(s):
        for turn in range(seconds // 380 + 1):
            began = time.time()
            threading.Timer(20, write, ["hot", s, sides[s][turn + 1], HOT]).start()
            often(4 if s else option("hot", 4), 90, lambda: member(s, HOT))
            time.sleep(max(min(began + 380, ends) - time.time(), 0))

    ends = time.time() + seconds
    for s in 0, 1:
        start(often, option("rate", 1.5), seconds, lambda s=s: member(s, some_key()))
        start(often, 0.3, seconds, lambda s=s: read("gateway", s, some_key(), lambda k: visit(doors[s], k), "door"))
        start(often, 0.15, seconds, lambda s=s: read("light", s, some_key(), lambda k: light(net, links[s], s, k), ""))
        start(often, 0.05, seconds, lambda s=s: single(s))
        start(often, 1 / 400, seconds, lambda s=s: shelve(s, sides[s][3], 40, kind="new library"))
        start(bursts, s)
    for _ in range(minutes):
        time.sleep(max(ends - seconds + 60 * (_ + 1) - time.time(), 0))
        report(sides)
    phase[0] = "healing"
    mend()
    time.sleep(60)
    phase[0] = "healed"
    time.sleep(max(ends - time.time(), 0))
    report(sides)
    for what in sorted(tally):
        print(f"{tally[what]:7} {what}")
    return ", ".join(f"{what} {n}" for what, n in sorted(wrong.items()))


run(main, 4500)
