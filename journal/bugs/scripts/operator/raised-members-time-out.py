#!/usr/bin/env python3
"""The founder raises the difficulty, and 9 of 29 members (--raised=N) have the new file when its date comes. All stay up.
--control leaves the usual two weeks. So does --later, and then starts all again 15 days on, by --clock-offset."""
import sys

sys.dont_write_bytecode = True
from common import *


def main(net, control):
    nodes, keys = net.grow(30), [key(i) for i in range(8)]
    net.settle()
    owner = nodes.pop()
    for k in keys:
        must(owner.put(k, [address(1)]), "an offer")
    owner.stop()
    subprocess.run([PRESENT, "network", "raise", net.file, "10"] + ([] if control or "--later" in sys.argv else ["--in", option("in", "40s")]), capture_output=True, check=True)
    date, raised = time.time() + 40, nodes[:option("raised", 9)]
    for n in raised:
        n.stop()
        n.start().ready()
    if "--later" in sys.argv:
        each(Node.stop, nodes)
        net.flags, net.file = ["--clock-offset", "360h"], owner.data + "/network.toml"  # Those who have the raise keep it.
        net.grow(nodes)
        time.sleep(20)
        for k in keys:  # The first records have expired.
            must(nodes[-1].put(k, [address(1)]), "an offer")
    readers, failing = raised[:3], collections.Counter()
    for round in range(option("rounds", 14)):
        sleep_until(date + 30 * round + 30)
        got = each(lambda n: each(lambda k: n.find(k, "online=false")[0], keys), readers + nodes[-1:])
        say([(dict(collections.Counter(g)), n.status()["contacts"], codes(n)) for n, g in zip(readers + nodes[-1:], got)])
        say([(s.get("overload"), s["dropped"]["bad_work"]) for s in each(Node.status, readers)], "is what holds them back, and the replies dropped for bad work")
        for n, answers in zip(readers, got):
            for k, code in zip(keys, answers):
                failing[n, k] = failing[n, k] + 1 if code != 200 else 0
        (n, k), times = failing.most_common(1)[0]
        if times >= 4:
            return "a raised member has missed a saved record for 90 s, with /healthz at %d and the status %s: %s" % (
                n.call("GET", "/healthz")[0], codes(n), n.find(k)[1].get("detail"))


run(main, 900)
