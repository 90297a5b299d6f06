#!/usr/bin/env python3
"""Simulates fault.toml with several builds of lanternway-lab, and prints the rows of journal/roll-call.md.

    compare.py OUT NAME=LAB[,NAME=LAB...] CASE...

A case is NODES:FAULT:SHARE:LIARS[:SEEDS[:MINUTES]], such as 200:kill:0.3:silent. FAULT is calm, kill, cut or quiet-cut,
which has no churn or blocked pairs. LIARS is a behaviour. Runs that OUT has already are not repeated.

"denied" counts each "not found" of a saved key in the whole run, with no excuse. The rest is of the calls during the
fault: publishes saved, absent keys settled, saved keys found within 5 s, and those found without a cursor. Then come
the median waits in ms, what a peer sends in bytes a second, and the checker's violations.
"""
import gzip, json, os, pathlib, statistics, subprocess, sys
from concurrent.futures import ThreadPoolExecutor

SCENARIO, FIRST_SEED, FAULT_AT = pathlib.Path(__file__).with_name("fault.toml"), 8101, 40e9
out, labs, cases = sys.argv[1], dict(b.split("=") for b in sys.argv[2].split(",")), sys.argv[3:]


def play(name, nodes, fault, share, liars, minutes, seed):
    where = f"{out}/{name}-{nodes}-{fault}-{share}-{liars}-{minutes}-{seed}"
    sets = {"network.nodes": nodes, "records.per_node": 20 / int(nodes), "attack.0.behave": liars, "storm": 0,
            "duration": f"{minutes + (3 if minutes > 4 else 1)}m", "event.0.lasts": f"{minutes}m", "event.0.share": share}
    if fault == "calm":
        sets |= {"event.0.do": "loss-burst", "event.0.share": .001}
    if fault == "kill":
        sets["event.0.do"] = fault
    if fault == "quiet-cut":
        sets |= {"churn.per_hour": 0, "network.blocked_pairs": 0}
    if minutes > 4:
        sets |= {"load.lookups_per_second": 1, "load.publishes_per_second": .1}
    if not os.path.exists(where + "/figures.txt"):
        flags = [f"--set={k}={v}" for k, v in sets.items()]
        subprocess.run([labs[name], "sim", SCENARIO, "--out", where, "--seed", str(seed), "--cores", "1", *flags], capture_output=True)
    figures = dict(line.rstrip("\n").split(" = ", 1) for line in open(where + "/figures.txt") if " = " in line)
    lines = [json.loads(line) for line in gzip.open(where + "/history.jsonl.gz")]
    publishes = [x["publish"] for x in lines if "publish" in x]
    lookups = [x["lookup"] for x in lines if "lookup" in x and not x["lookup"].get("page")]
    saved = {p["key"]: p["end"] for p in sorted(publishes, key=lambda p: -p["end"]) if p["outcome"] == "ok"}
    used = {p["key"] for p in publishes} | {x["key"] for x in lookups if x.get("records")}
    asked = [x for x in lookups if saved.get(x["key"], 1e99) < x["start"]]
    during = lambda calls: [x for x in calls if FAULT_AT <= x["start"] < FAULT_AT + 60e9 * minutes and not x.get("follow_up")]
    return {"denied": [x for x in asked if x["outcome"] == "not-found"], "publishes": during(publishes), "saved": during(asked),
            "absent": during(x for x in lookups if x["key"] not in used), "bytes": [float(figures["bytes_per_node_s"])],
            "violations": [f"{k[11:]}={v}" for k, v in figures.items() if k.startswith("violations.") and k.count(".") == 1]}


def row(runs):
    of = lambda what: [x for r in runs for x in r[what]]
    took = lambda x: (x["end"] - x["start"]) / 1e6
    percent = lambda calls, good: f"{100 * sum(map(good, calls)) / max(len(calls), 1):.1f}"
    median = lambda calls, good: f"{statistics.median([took(x) for x in calls if good(x)] or [0]):.0f}"
    ok, denied = lambda x: x["outcome"] == "ok", lambda x: x["outcome"] == "not-found"
    return [len(of("denied")), percent(of("publishes"), ok), percent(of("absent"), denied),
            percent(of("saved"), lambda x: ok(x) and took(x) <= 5000), percent(of("saved"), lambda x: ok(x) and not x.get("cursor")),
            median(of("publishes"), ok), median(of("absent"), lambda x: True), median(of("saved"), ok),
            f"{statistics.mean(of('bytes')):.0f}", " ".join(of("violations"))]


with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
    pending = []
    for case in cases:
        parts = case.split(":")
        nodes, fault, share, liars, seeds, minutes = parts + ["1", "4"][len(parts) - 4:]
        for name in labs:
            runs = [pool.submit(play, name, nodes, fault, share, liars, int(minutes), FIRST_SEED + i) for i in range(int(seeds))]
            pending.append((case, name, runs))
    print("case | build | denied | saved | absent | found | whole | publish ms | absent ms | found ms | B/s | violations")
    for case, name, runs in pending:
        print(case, name, *row([r.result() for r in runs]), sep=" | ", flush=True)
