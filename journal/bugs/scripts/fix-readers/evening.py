#!/usr/bin/env python3
"""A probe, and no find: all but --left of --members are killed, and each kind of call is tallied over time."""
import sys
sys.dont_write_bytecode = True
from common import *


def main(net, control):
    light_address()
    nodes = net.grow(option("members", 20))
    net.settle()
    left = nodes[-option("left", 8):]
    survivors = list(left)
    if option("clients", 0):
        clients = [net.new() for _ in range(3)]
        net.replies_only(clients)
        left = left + each(lambda n: n.start().ready(), clients)
    time.sleep(option("age", 5))
    owner, host = left[0], Host()
    host.provide(owner, CONTENT)
    say(host.name(owner, 1, option("pad", 0)))
    for i in range(3): findable(owner.put(key(i), [lib.address(1)]))
    say(owner.command("provide", "--findable", "magnet:?xt=urn:btmh:1220" + key("v2"), "--address", lib.address(1)))
    link = nodes[option("maker", 0)].call("GET", "/v1/invitation")[1]["link"]
    for r in left[-3:]: light(net, link, "l%d" % r.i, "find", key(0))
    time.sleep(20)
    calls = {"saved": lambda r: (lambda c, p: (c, bool(p.get("next"))))(*r.find(key(r.i % 3))), "absent": lambda r: r.find(key(time.time()))[0],
             "host": host.located, "ipns": host.resolve, "v2": lambda r: r.command("find", key("v2"))[0],
             "put": lambda r: r.put(key(time.time()), [lib.address(1)])[0] if r is left[-1] and option("put", 0) else 0,
             "invite": lambda r: len(r.call("GET", "/v1/invitation")[1].get("peers", [])),
             "light": lambda r: light(net, link, "l%d" % r.i, "find", key(0))[0]}

    def timed(job):
        began = time.time()
        return calls[job[0]](job[1]), round(time.time() - began, 1)

    def look():
        jobs = [(c, r) for c in calls for r in left[-3:]]
        results = each(timed, jobs)
        say(" | ".join("%s %s %.1fs" % (c, ",".join(sorted({str(x[0]) for j, x in zip(jobs, results) if j[0] == c})), max(x[1] for j, x in zip(jobs, results) if j[0] == c)) for c in calls))

    look()
    for n in nodes:
        if n not in left: n.stop() if option("stop", 0) else n.kill()
    end = time.time() + option("seconds", 120)
    while time.time() < end:
        look()
        time.sleep(8)


lib.run(main)
