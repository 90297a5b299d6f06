#!/usr/bin/env python3
"""A probe that found nothing: 172 members and 43 liars (20%), with 5% of pairs blocked and no other fault. A key with 26 owners is read 72 times a second. Takes about 4 minutes, and four cores.

All members are listed before the readers come, so caches may be used. From the readers' 60th second on, 99% of lookups must succeed within 5 s (A6, B10, B16).
The readers ask with explain=true, which leaves out spot checks, so that they can stand for many who each ask once. --plain leaves that out.
--control has the liars behave honestly. The processors' idle time is shown, so that a full machine does not pass for the bug.
"""
import collections, os, random, sys, threading, time
sys.dont_write_bytecode = True
sys.path.append(os.environ["LANTERNWAY_BUGS"] + "/checked")
from common import lib, need, saved
from lib import option, say


def ticks():
    rows = [list(map(int, l.split()[1:9])) for l in open("/proc/stat") if l.split()[0] in {"cpu%d" % c for c in os.sched_getaffinity(0)}]
    return sum(r[3] + r[4] for r in rows), sum(map(sum, rows))


def main(net, control):
    r, gang = random.Random(option("seed", 1)), lib.Gang(net).mint(43)
    nodes = net.grow(172)
    gang.play(43, "", nodes)
    lib.wait(lambda: min(n.status().get("contacts", 0) for n in nodes[::4]) >= 205, 300, "the liars to be listed", 3)
    net.settle()
    net.block_share(option("blocked", 5), r, len(nodes), gang.liars)
    hot, owners = lib.key("hot"), r.sample(nodes, option("owners", 26))
    addresses = lambda n: [lib.address(n)] + ["/dns/%s.test/tcp/%d" % (".".join(["x" * 55] * 3), p) for p in range(option("long", 3))]
    lib.each(lambda o: saved(o.put(hot, addresses(1))), owners, 4)
    gang.play(43, "" if control else option("behave", lib.MIX), nodes)
    time.sleep(5)
    got, idle, began, seconds = collections.defaultdict(collections.Counter), [], time.time(), option("seconds", 120)

    def read():
        at = time.time()
        code = random.choice(nodes).raw("GET", "/v1/providers/%s?explain=%s" % (hot, str("--plain" not in sys.argv).lower()))[0]
        got[int(at - began) // 20]["late" if code == 200 and time.time() - at > 5 else code] += 1

    def show():
        sent = lambda: lib.each(lambda n: sum(t["bytes"] for t in (n.status().get("sent") or {}).values()), nodes[::4], 8)
        for i in range(seconds // 20):
            a, before = ticks(), sent()
            lib.sleep_until(began + 20 * (i + 1))
            b, rates = ticks(), sorted((y - x) // 20000 for x, y in zip(before, sent()))
            idle.append((100 * (b[0] - a[0]) // (b[1] - a[1]), rates[len(rates) // 2]))
            say(dict(got[i]), "so far; idle %d%%, median upload %d kB/s" % idle[-1])
    threading.Thread(target=show, daemon=True).start()
    lib.often(option("hot", 72), seconds, read)
    late = sum((c for i, c in got.items() if i >= 3), collections.Counter())
    say("from the 60th second on:", dict(late))
    if late[200] < 0.99 * late.total():
        need(min(i for i, _ in idle[3:]) >= 10, "lookups failed, but the processors were full")
        return "%.1f%% of the hot key's lookups succeeded within 5 s, from its readers' 60th second on" % (100 * late[200] / late.total())


lib.run(main, 600)
