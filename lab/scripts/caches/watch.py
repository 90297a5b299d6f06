"""A watch of a hot key sees a withdrawal.

200 honest members and no faults. A key with 14 owners is read 85 times a second, so caches serve it, and one owner
withdraws. Takes 4 minutes.

Eight nodes watch only that key, and three watch 200 quiet keys besides. The manual says that the change usually shows
within 2 s. --control leaves out the other readers.
"""

import random
import threading
import time

import harness
from harness import Watch, each, need, option, run, saved, say, sleep_until, wait


def main(net, control):
    nodes = net.grow(200)
    net.settle(share=0.98)
    key, owners, busy, idle, readers = harness.key("hot"), nodes[10:24], nodes[24:27], nodes[27:35], nodes[35:]
    [saved(o.put(key, [harness.address(1)])) for o in owners]
    [n.call("PUT", "/v1/upload-cap", {"bytes": 0}) for n in busy]  # Only so that the watches begin sooner.
    others = [
        time.sleep(0.005) or Watch(n, "/v1/providers/" + harness.key(i))
        for i in range(option("watches", 200))
        for n in busy
    ]
    wait(lambda: all(w.lines for w in others), 120, "the quiet watches")
    [n.call("PUT", "/v1/upload-cap", {"bytes": 100000}) for n in busy]
    watches = [Watch(n, "/v1/providers/" + key) for n in idle + busy]
    wait(lambda: all(len(w.owners() or ()) == 14 for w in watches), 30, "the watches")
    over = threading.Event()

    def crowd():
        each(lambda n: n.raw("GET", "/v1/providers/" + key), readers, 64)
        due = time.time()
        while not over.is_set():
            due += 1 / option("hot", 85)
            sleep_until(due)
            threading.Thread(
                target=random.choice(readers).raw, args=("GET", "/v1/providers/" + key), daemon=True
            ).start()

    control or threading.Thread(target=crowd, daemon=True).start()
    time.sleep(25)
    saved(owners[3].withdraw(key))
    began, gone = time.time(), owners[3].peer
    lacks = lambda a: "records" in a and gone not in [r["owner"] for r in a["records"]]
    delays = lambda: [next((round(max(t - began, 0), 1) for t, a in w.lines if lacks(a)), None) for w in watches]
    threading.Timer(35, over.set).start()
    while None in delays() and time.time() < began + 90:
        time.sleep(1)
    took = delays()
    say("seconds until the withdrawal showed, with one watch:", took[: len(idle)], "with many:", took[len(idle) :])
    need(all(lacks(n.find(key)[1]) for n in busy), "a lookup by the watchers' nodes still has the owner")
    late = sum(t is None or t > 5 for t in took)
    if None in took or 2 * late > len(took):
        return "%d of %d watches took over 5 s, and %d still showed the withdrawn owner after 90 s" % (
            late,
            len(took),
            took.count(None),
        )


run(main, 600)
