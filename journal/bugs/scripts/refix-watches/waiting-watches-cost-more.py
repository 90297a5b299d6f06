#!/usr/bin/env python3
"""A node watches 100 keys that nobody provides yet, and 13 of 24 members are switched off. In the control all stay on."""
import sys
sys.dont_write_bytecode = True
sys.path.insert(0, __import__("os").environ["LANTERNWAY_BUGS"] + "/calling")
from common import *


def main(net, control):
    nodes = net.grow(24)
    net.settle()
    time.sleep(10)
    reader = nodes[3]
    watches = [time.sleep(0.03) or Watch(reader, "/v1/providers/%s?watch=true" % key(i)) for i in range(option("watches", 100))]
    wait(lambda: all("records" in w.last() for w in watches), 150, "the first pages")
    for n in [] if control else nodes[24 - option("off", 13):]:
        n.kill()
    time.sleep(option("after", 120))
    rules = ["ip %s %s counter" % (side, n.ip) for n in (reader, nodes[5]) for side in ("saddr", "daddr")]
    nft("table ip count {\nchain out {\ntype filter hook output priority 0\nmeta l4proto != udp accept\n%s\n}\n}\n" % "\n".join(rules))
    time.sleep(90)
    text = subprocess.run("nft list table ip count".split(), text=True, capture_output=True).stdout
    rates = [(int(b) - 28 * int(p)) / 90 for p, b in re.findall(r"packets (\d+) bytes (\d+)", text)]
    watcher, idle = rates[0] + rates[1], rates[2] + rates[3]
    say("bytes a second: the watcher %d, a member without watches %d" % (watcher, idle), collections.Counter(w.last().get("status") for w in watches))
    if watcher - idle > 1000:
        return "while nothing changes, the watches cost %d bytes a second" % (watcher - idle)


run(main, 900)
