"""A node that is cut off with 4 of 12 does not return a withdrawn record as settled.

The other eight save the withdrawal. The four must still show the offer, as unconfirmed.

--control leaves out the partition, so the key is not found.
"""

import time

import harness
from harness import Setup, run, say


def main(net, control):
    nodes = net.grow(12)
    net.settle()
    owner, reader, key = nodes[0], nodes[-1], harness.key("k")
    code, first = owner.put(key, [harness.address(1)])
    if code != 200:
        raise Setup("not saved: %s" % first)
    time.sleep(2)
    if not control:
        net.cut(nodes[8:])
    code, answer = owner.withdraw(key)
    if code != 200:
        raise Setup("the withdrawal was not saved: %s" % answer)
    for _ in range(12):
        time.sleep(5)
        code, a = reader.find(key)
        say(code, a.get("reason"), len(a.get("unconfirmed") or []), "unconfirmed")
        if code == 200:
            return "the withdrawn record was returned as settled"
    if not control and (a.get("reason") != "network_split" or not a.get("unconfirmed")):
        return "the record is not shown as unconfirmed for a split: %s" % a


run(main)
