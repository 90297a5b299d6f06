#!/usr/bin/env python3
"""A probe, and no find: the longest records and names, many owners, loss and pauses; walks must be whole or end in an error."""
import sys, random, threading
sys.dont_write_bytecode = True
from common import *


def main(net, control):
    nodes = net.grow(48)
    net.settle()
    long = lambda v, n: ["/dns/v%d-%d%s.invalid/tcp/1" % (v, i, ("x" * 50 + ".") * 2 + "y") for i in range(n)]
    most = max(n for n in range(1, 12) if nodes[0].put(key("size"), long(1, n))[0] == 200)
    say("addresses:", most)
    sets = {key(k): nodes[:k] for k in (3, 19, 21, 45)}
    for v in 1, 2:
        for k, owners in sets.items():
            need(set(each(lambda n: n.put(k, long(v, most))[0], owners, 4)) == {200}, "not saved")
    time.sleep(62)
    results, end = collections.Counter(), time.time() + 240

    def faults():
        while time.time() < end:
            some = net.closest(random.choice(list(sets)), nodes[:44])[:random.choice([12, 18, 22, 30])]
            say("pausing", len(some), dict(results))
            each(lib.Node.pause, some); time.sleep(random.choice([5, 20, 40])); each(lib.Node.resume, some); time.sleep(10)

    def walks(reader):
        while time.time() < end:
            k, limit, cursor, got, errors = random.choice(list(sets)), random.choice([2, 7, 20, 100]), "", [], 0
            while errors < 3:
                code, page = reader.find(k, "limit=%d&cursor=%s&online=%s" % (limit, cursor, random.choice(["true", "false"])))
                time.sleep(random.random())
                if code == 404: results["NOT FOUND"] += 1; say("404", len(sets[k])); break
                if code != 200: errors += 1; continue
                got += [r["owner"] for r in page["records"]]
                if any(r["addresses"] != long(2, most) for r in page["records"]): results["STALE"] += 1
                cursor = page.get("next")
                if not cursor:
                    verdict = "TWICE" if len(got) != len(set(got)) else "SHORT" if len(got) < len(sets[k]) else "whole"
                    results[verdict] += 1
                    verdict == "whole" or say(verdict, len(got), len(set(got)), len(sets[k]), limit, errors)
                    break
            else:
                results["error"] += 1
    net.lose(3)
    threading.Thread(target=faults, daemon=True).start()
    each(walks, nodes[44:] * 2)
    say(dict(results))


lib.run(main)
