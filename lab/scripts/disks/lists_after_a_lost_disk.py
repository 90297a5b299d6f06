"""An owner on an empty disk gets its lists saved.

Among 32 members and 8 liars, the owner of 1,300 keys comes back on an empty disk, 50 s after ten members have left,
and changes 320 keys in three lists.

They must get saved. The checker's bound is 120 s. --control keeps the owner's disk.
"""

import time

import harness
from harness import MIX, Gang, Node, each, run, say, sleep_until, wait


def main(net, control):
    gang = Gang(net).mint(8)
    nodes = net.grow(42)
    net.settle()
    gang.play(8, MIX, nodes)
    time.sleep(10)
    owner, keys = nodes[5], [harness.key(i) for i in range(1300)]
    owner.batch(keys, addresses=[harness.address(1)], ttl_seconds=7200)
    wait(lambda: owner.saved(keys) == len(keys), 150, "the library", 3)
    each(Node.kill, nodes[32:])
    time.sleep(50)
    owner.kill()
    control or owner.disk.wipe()
    owner.start().ready()
    owner.batch(keys[:110], withdraw=True)
    owner.batch(keys[110:215], addresses=[harness.address(2)], ttl_seconds=7200, renew=False)
    owner.batch(keys[215:320], addresses=[harness.address(3)], ttl_seconds=7200)
    began, before = time.time(), {}
    for i in range(1, 9):
        sleep_until(began + 15 * i)
        status, done = owner.status(), owner.saved(keys[:320])
        sent = {why: t["bytes"] for why, t in status["sent"].items()}
        say(done, "saved;", status["role"], {why: (n - before.get(why, 0)) // 15000 for why, n in sent.items()})
        before = sent
        if done == 320:
            return None
    return "%d of 320 changes were saved after 120 s" % done


run(main, 450)
