#!/usr/bin/env python3
"""Rounds of changes under watches and lists, with and without faults. After each, every page must agree with what was saved. This is no find."""
import sys
sys.dont_write_bytecode = True
sys.path.insert(0, __import__("os").environ["LANTERNWAY_BUGS"] + "/calling")
from common import *


import random, urllib.parse


def main(net, control):
    nodes, dice = net.grow(30), random.Random(option("seed", 1))
    net.settle()
    readers, writers = nodes[:3], nodes[3:]
    keys, truth, count = [key(i)[:40] for i in range(4)], collections.defaultdict(dict), iter(range(10 ** 6))

    def change(k, n, withdraw=False):
        a = address(next(count))
        wait(lambda: (n.withdraw(k) if withdraw else n.put(k, [a]))[0] == 200, 120, "a change")
        truth[k].pop(n.peer, None) if withdraw else truth[k].update({n.peer: a})

    for k, size in zip(keys, (2, 6, 20, 26)):
        each(lambda n: change(k, n), writers[:size], 4)
    blocked = {n.peer for n in writers[:4]}
    for b in blocked:
        readers[2].call("PUT", "/v1/blocked/" + b)
    spell = lambda ks: urllib.parse.quote("magnet:?" + "&".join("xt=urn:btih:" + k for k in ks), safe="")
    plans = [(r, (k,), l) for k in keys for r, l in ((readers[0], 20), (readers[1], 20), (readers[1], 3), (readers[2], 20), (readers[2], 5))]
    plans += [(readers[1], (keys[0], keys[1]), 20), (readers[1], (keys[1], keys[3]), 20)]
    watches = [(p, Watch(p[0], "/v1/providers/%s?watch=true&limit=%d" % (spell(p[1]), p[2]))) for p in plans]
    pairs = lambda page: [(r["owner"], r["addresses"][0]) for r in page.get("records", [])]
    live = lambda r, ks: {p for k in ks for p in truth[k].items() if r is not readers[2] or p[0] not in blocked}

    def faults():
        for (r, ks, limit), w in watches:
            page, want = w.last(), live(r, ks)
            got = set(pairs(page))
            why = "stale" if got - want else "short" if len(got) < min(limit, len(want)) else "no cursor" if want - got and not page.get("next") else None
            if why:
                yield r.i, [keys.index(k) for k in ks], limit, why

    for turn in range(option("rounds", 24)):
        fault, heal = "none" if control or turn % 3 < 2 else dice.choice(["cut", "pause", "kill"]), lambda: None
        if fault == "cut":
            heal = net.cut(readers)
        elif fault == "pause":
            each(Node.pause, readers)
            heal = lambda: each(Node.resume, readers)
        elif fault == "kill":
            dead = dice.sample(writers, 5)
            each(Node.kill, dead)
            heal = lambda: each(lambda n: n.start().ready(), dead)
        for _ in range(8):
            change(dice.choice(keys), dice.choice([n for n in writers if n.process]), dice.random() < 0.35)
        heal()
        began = time.time()
        while list(faults()) and time.time() - began < 75:
            last = list(faults())
            time.sleep(0.3)
        took = time.time() - began
        say(turn, fault, "%.1f s" % took, last if took > 5 else "")
        if list(faults()):
            return "after 75 s: %s" % list(faults())
        for (r, ks, limit), w in watches if fault == "none" else []:
            page, code = w.last(), 200
            got = pairs(page)
            while page.get("next"):
                code, page = r.find(spell(ks), "cursor=" + page["next"])
                got += pairs(page)
            if code == 200 and sorted(got) != sorted(live(r, ks)):
                return "a watch's cursor gives %d of %d" % (len(got), len(live(r, ks)))
        for line in map(json.loads, readers[0].raw("POST", "/v1/lookups?limit=100", {"keys": keys * 3})[1].splitlines()):
            if line["status"] in (200, 404) and not line.get("next") and set(pairs(line)) != live(readers[0], [line["key"]]):
                return "a list's line is wrong"


run(main, 700)
