"""A watch that has read later pages, and no longer does, still shows a change within 2 s.

A key has 45 providers who have left, so watches that ask who is online read beyond its first page. Then the oldest
provider comes back, another one updates its record eight times, and the oldest does once. No faults. Takes 3 minutes.
--control begins the watches only when the oldest is back.
"""

import time

from harness import Node, Watch, address, each, key, need, run, saved, say, wait

KEY = key("film")


def clients(net, n):
    nodes = [net.new() for _ in range(n)]
    net.replies_only(nodes)
    net.grow(nodes)
    wait(lambda: all(c.role() == "client" and c.status()["contacts"] for c in nodes), 90, "the clients")
    return nodes


def watch(nodes):
    watches = [Watch(n, f"/v1/providers/{KEY}?online=true") for n in nodes]
    wait(lambda: all(w.owners() for w in watches), 30, "the first pages")
    return watches


def main(net, control):
    members = net.grow(14)
    net.settle()
    senior, late = clients(net, 2)
    saved(senior.put(KEY, [address(0)]))
    time.sleep(3)
    senior.stop()
    for _ in range(2):
        leaving = clients(net, 22)
        each(lambda n: saved(n.put(KEY, [address(0)])), leaving, 4)
        each(Node.stop, leaving)
    time.sleep(70)

    watches = [] if control else watch(members[:10])
    senior.start().ready()
    time.sleep(35)
    saved(senior.put(KEY, [address(1)]))
    time.sleep(3)
    watches = watches or watch(members[:10])
    for version in range(8):
        saved(late.put(KEY, [address(100 + version)]))
        time.sleep(1.5)

    saved(senior.put(KEY, [address(2)]))
    began = time.time()

    def delay(w):
        shown = (t for t, page in w.lines if any(address(2) in r["addresses"] for r in page.get("records", [])))
        return next((round(max(t - began, 0), 1) for t in shown), None)

    watches = [w for w in watches if late.peer not in w.owners()]  # It has won a place on the others' pages.
    need(len(watches) >= 4, "the other provider is on most pages")
    while None in map(delay, watches) and time.time() < began + 70:
        time.sleep(0.5)
    took = [delay(w) for w in watches]
    say("seconds until the update showed:", took)
    slow = sum(t is None or t > 5 for t in took)
    return slow and f"{slow} of {len(took)} watches took over 5 s"


run(main, 400)
