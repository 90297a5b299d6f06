"""Caches show a hot key's updates and withdrawals among liars.

165 members and 42 liars, a hot key whose 14 owners update and withdraw, and a library that goes through delegates.
Takes 7 minutes.
"""

import collections
import random
import threading
import time

import harness
from harness import MIX, Gang, each, often, option, run, say, wait


def main(net, control):
    gang = Gang(net).mint(42)
    nodes = net.grow(165)
    net.settle()
    hot, owners, words = harness.key("hot"), nodes[10:24], collections.defaultdict(list)

    def write(o, n):
        w = dict(n=n, began=time.time(), saved=1e18)
        words[o.peer].append(w)
        if (o.put(hot, [harness.address(n)], 40 if o.i % 4 == 0 else 7200) if n else o.withdraw(hot))[0] == 200:
            w["saved"] = time.time()

    [write(o, 1) for o in owners]
    gang.play(42, "", nodes)
    wait(lambda: min(n.status().get("contacts", 0) for n in nodes[::8]) >= 195, 200, "the liars to be listed", 3)
    [write(o, 2) for o in owners]
    home = {
        p
        for _, p in sorted(
            (x ^ net.point(hot), p)
            for x, p in [(n.position, n.peer) for n in nodes]
            + [(liar["position"], liar["peer"]) for liar in gang.liars]
        )[:30]
    }
    wrong, shelf = [], [harness.key(i) for i in range(300)]

    def read():
        began, (code, a) = time.time(), random.choice(nodes).find(hot, "explain=true" * (random.random() < 0.03))
        got = {r["owner"]: r["addresses"][0] for r in a.get("records", []) if r["addresses"]}
        for o, ws in words.items() if code in (200, 404) else []:
            due = [i for i, w in enumerate(ws) if w["saved"] < began - 60]
            if (
                due
                and got.get(o) not in [w["n"] and harness.address(w["n"]) for w in ws[due[-1] :]]
                and (o in got or len(got) < 20)
            ):
                wrong.append((behave, "stale" if o in got else "short page" if a.get("next") else "missing"))
        held = [s["peer"] in home for s in a.get("steps", []) if s.get("outcome") == "held"]
        return code, time.time() - began > 5, held and ("holders" if 2 * sum(held) > len(held) else "caches") or ""

    for n, behave in enumerate(["replay", "withhold", MIX, "recant,bluff,freeze"], 3):
        gang.play(42, behave, nodes)
        nodes[5].batch(shelf, addresses=[harness.address(n)], ttl_seconds=7200)
        threading.Thread(
            target=lambda: [write(o, random.choice([n, n, None])) for o in random.sample(owners, 7)]
        ).start()
        say(behave, collections.Counter(often(option("hot", 75), 65, read)), collections.Counter(wrong))
        done = [p["key"] for p in nodes[5].progress(shelf) if p["saved"]]
        old = sum(
            [harness.address(n)] not in [r["addresses"] for r in a.get("records", [])]
            for _, a in each(lambda k: random.choice(nodes).find(k), done[::5], 12)
        )
        say(len(done), "of the library are saved, and", old, "of a fifth of those are not found so")
    return wrong and str(collections.Counter(wrong))


run(main, 640)
