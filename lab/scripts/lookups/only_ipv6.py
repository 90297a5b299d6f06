"""A reader with only IPv6 gets no old version.

A community grows from 12 members to 83, of whom only the 3 founders have both IP versions. An owner then updates
and withdraws its early records. Over a minute later, a reader that has only IPv6 must not get the old versions. No
fault. Takes 6 minutes.

--control gives that reader IPv4 instead.
"""

import collections
import time

import harness
from harness import each, run, saved, say
from harness.homes import Homes


def main(net, control):
    net.versions = lambda i: "46" if i < 3 else "4" if i < 83 or control else "6"
    members = net.grow(net.in_one_half(3)) + net.grow(9)
    net.settle()
    owner, keys = members[10], [harness.key(i) for i in range(50)]
    each(lambda k: saved(owner.put(k, [harness.address(1)])), keys, 4)
    members += net.grow(71)
    net.settle()
    reader = net.new()
    net.replies_only([reader])
    net.grow([reader])
    time.sleep(60)
    rank = lambda k: min(net.closest(k, members).index(n) for n in members[:3])
    far = sorted(keys, key=rank)[-8:]
    for i, k in enumerate(far):
        saved(owner.withdraw(k) if i % 2 else owner.put(k, [harness.address(2)]))
    time.sleep(65)
    answers, end = collections.defaultdict(list), time.time() + 60

    def read(k):
        code, a = reader.find(k)
        answers[k].append(
            code if code != 200 else "old" if a["records"][0]["addresses"] == [harness.address(1)] else "new"
        )

    while time.time() < end:
        each(read, far, 4)
        time.sleep(5)
    for i, k in enumerate(far):
        say("withdrawn;" if i % 2 else "updated;", "the closest founder is number", rank(k) + 1, answers[k])
    stale = sum("old" in answers[k] for k in far)
    return stale and "%d of %d keys gave the old version 65 to 125 s after their update or withdrawal was saved" % (
        stale,
        len(far),
    )


run(main, kind=Homes)
