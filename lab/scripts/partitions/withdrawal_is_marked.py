"""A reader that has seen a withdrawal does not go back.

A reader is shown a withdrawal, and says "not found". Later it can reach only holders who missed the withdrawal. It
must not go back to the older version.

Eight of 22 are cut off, which is the most that lets the rest save. If another misses the reader's roll call, it may
time out as network_split in place of saying "not found". It must still have been shown the withdrawal.

--control makes the second version an update.
"""

import time

import harness
from harness import Setup, run, say


def main(net, control):
    nodes = net.grow(22)
    net.settle()
    owner, reader, behind, key = nodes[0], net.new(), nodes[14:], harness.key("k")
    net.replies_only([reader])  # So it holds nothing itself.
    net.grow([reader])
    code, first = owner.put(key, [harness.address(1)])
    time.sleep(2)
    say("before:", reader.find(key)[0])
    mend = net.cut(behind)
    status, second = owner.put(key, [harness.address(2)]) if control else owner.withdraw(key)
    if (code, status) != (200, 200):
        raise Setup("not saved: %s" % second)
    code, a = reader.find(key, "explain=true")
    held = sum(s["outcome"] == "held" for s in a["steps"])
    say("after the second version:", code, "from", held, "holders who have it")
    split = code == 504 and a.get("reason") == "network_split" and held > 0
    if code != (200 if control else 404) and (control or not split):
        raise Setup("the reader did not get the second version")
    for node in nodes[:14]:
        node.kill()
    mend()
    for _ in range(10):
        code, a = reader.find(key)
        say("among those who missed it:", code)
        if code == 200 and a["records"][0]["seq"] < second["seq"]:
            return "the reader returned number %d after it had been shown %d" % (a["records"][0]["seq"], second["seq"])
        time.sleep(2)


run(main)
