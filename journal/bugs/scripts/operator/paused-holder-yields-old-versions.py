#!/usr/bin/env python3
"""Nine of ten members come back on old disks. The tenth has 3,000 updates and 1,000 new keys, and is paused while it gives
them. The nine restart once more meanwhile. Nobody lies. --empty=1 wipes their disks, and --control leaves the holder running."""
import random, sys

sys.dont_write_bytecode = True
from common import *

MIRRORS = ["https://mirror%d.invalid/%s" % (i, (key(i) * 3)[:165]) for i in range(4)]


def main(net, control):
    net.flags = ["--upload-cap", "0"]
    members, clients = net.grow(option("n", 10)), [net.new(), net.new()]
    net.settle(members)
    net.replies_only(clients)
    owner, other = net.grow(clients)
    keys, others = [key(i) for i in range(4000)], [key(-i) for i in range(1, 9)]
    *returning, holder = members

    def save(node, some, addresses):
        node.batch(some, addresses=addresses)
        wait(lambda: node.status().get("unsaved") == 0 and node.saved(some) == len(some), 300, "the keys to be saved", 2)

    save(other, others, [address(0)])
    save(owner, keys[:3000], [address(1)])
    time.sleep(10)
    for n in returning:
        n.pause(), n.backup(), n.resume()
    save(owner, keys, MIRRORS)
    wait(lambda: holder.status()["held"] >= len(keys), 120, "the holder to have them")
    time.sleep(20)
    owner.stop(), other.stop()

    must(holder.call("PUT", "/v1/upload-cap", {"bytes": 20000}), "the least cap")
    each(Node.stop, returning)
    each(Node.wipe if option("empty", 0) else Node.restore, returning)
    net.grow(returning)
    time.sleep(option("after", 15))
    control or holder.pause()

    def read(k, want):
        code, answer = random.choice(returning).find(k, "online=false")
        return "old" if code == 200 and len(answer["records"][0]["addresses"]) != len(want) else code

    wrong = collections.Counter()
    for minute in range(option("minutes", 12)):
        began = time.time()
        if minute == 2:
            each(Node.kill, returning)
            net.grow(returning)
        answers = collections.Counter(each(lambda k: read(k, MIRRORS), random.sample(keys, 32)))
        bystanders = collections.Counter(each(lambda k: read(k, [address(0)]), others))
        say("minute", minute, "the owner's keys:", dict(answers), "another's:", dict(bystanders))
        wrong += collections.Counter({kind: answers[kind] for kind in ("old", 404)})
        sleep_until(began + 60)
    holder.resume()
    wait(lambda: set(each(lambda k: read(k, MIRRORS), random.sample(keys, 32))) == {200}, 180, "right answers", 5)
    return wrong and "saved updates gave %s" % dict(wrong)


run(main, 1800)
