"""A node behind a pool of addresses gets right answers.

A reader and owner whose public address changes every few seconds, or with each peer, or with each datagram.
"""

import collections
import threading
import time

import harness
from harness import need, nft, often, run, say
from harness.answers import community, dice, lie, offer, survey, verdict


def main(net, control):
    nodes, gang = community(net, 30, 7)
    lie(gang, nodes)
    net.delay(0.03)
    node, pool = net.new(), ["198.18.%d.9" % (200 + i) for i in range(4)]
    keys = {k: offer(dice.choice(nodes), k, 1) for k in map(harness.key, range(20))}
    need(all(keys.values()), "saves")
    keys.update({harness.key("absent%d" % i): {} for i in range(5)})

    def translate(to, back=pool):
        nft(
            "table ip pool {}\ndelete table ip pool\ntable ip pool {\n"
            "chain out {\ntype filter hook postrouting priority 100\n"
            "meta l4proto udp ip saddr %s ip saddr set %s\n}\n"
            "chain in {\ntype filter hook input priority -300\nmeta l4proto udp ip daddr {%s} ip daddr set %s\n}\n}\n"
            % (node.ip, to, ",".join(back), node.ip)
        )

    def play(what):
        writes = threading.Thread(
            target=lambda: say(
                what,
                "publishes:",
                collections.Counter(often(0.5, 30, lambda: bool(offer(node, harness.key(dice.random()), 1)))),
            )
        )
        writes.start()
        survey(what, [node], keys, 30, 4)
        writes.join()

    translate(pool[0])
    node.start().ready()
    time.sleep(15)
    play("one address")
    table = "map {%s}" % ",".join("%d:%s" % p for p in enumerate(pool))
    translate("jhash ip daddr mod 4 " + table)
    play("an address for each peer")
    translate("numgen random mod 4 " + table)
    play("an address for each datagram")
    over = False

    def move():
        while not over:
            now = dice.choice(pool)
            translate(now, [now])
            time.sleep(dice.uniform(1, 5))

    threading.Thread(target=move, daemon=True).start()
    play("a new address every 3 s")
    over = True
    return verdict()


run(main)
