"""A reader that is blocked from the last signer gets a long record that shares its key with a short one.

Twelve of 20 members cannot write to their disks, so the other eight sign. Ten keys each get one record of the usual
length and one with four long URLs. Seven signers leave, and the reader cannot reach the last, which any member can.
Takes a minute. --control gives both owners the long URLs.
"""

import resource
import time

from harness import address, each, key, need, run, saved, say, wait

KEYS = [key(i) for i in range(10)]
LONG = [f"https://mirror{i}.invalid/{(key(i) * 2)[:120]}" for i in range(4)]


def walk(reader, k):
    owners, cursor = set(), ""
    for _ in range(3):
        code, page = reader.find(k, "cursor=" + cursor)
        owners |= {r["owner"] for r in page.get("records", []) + page.get("unconfirmed", [])}
        cursor = page.get("next")
        if code != 200 or not cursor or len(owners) == 2:
            break
    return len(owners)


def main(net, control):
    members = net.grow(20)
    net.settle()
    signers, failing, reader = members[:8], members[8:], net.new()
    net.replies_only([reader])
    net.grow([reader])
    wait(lambda: reader.role() == "client" and reader.status()["contacts"], 90, "the reader")
    for node in failing:
        resource.prlimit(node.process.pid, resource.RLIMIT_FSIZE, (1, resource.RLIM_INFINITY))
    for k in KEYS:
        saved(signers[1].put(k, LONG if control else [address(1)]))
        saved(signers[2].put(k, LONG))

    for node in signers[1:]:
        node.kill()
    net.block([(reader.ip, signers[0].ip)])
    most = [0] * len(KEYS)
    for _ in range(3):
        time.sleep(5)
        found = each(lambda k: walk(reader, k), KEYS)
        say("owners found under each key:", found)
        most = list(map(max, most, found))
    need(all(walk(signers[0], k) == 2 for k in KEYS), "the last signer lacks records itself")
    lacking = sum(n < 2 for n in most)
    return lacking and f"{lacking} of {len(KEYS)} keys lacked a saved record in every walk"


run(main, 400)
