#!/usr/bin/env python3
"""900 torrents are provided by hand and announced. The node loses all but its identity, and the user provides the list again at a
new address. Readers must have that within 150 s. With --control nothing was announced."""
import sys
sys.dont_write_bytecode = True
sys.path.append(__import__("os").environ["LANTERNWAY_BUGS"] + "/owning")
from owner import *


def main(net, control):
    net.flags += ["--upload-cap", "0"]
    if "--no-delay" not in sys.argv:
        net.delay(0.05)
    nodes = net.grow(10)
    net.settle()
    owner, reader = nodes[5], nodes[6]
    torrents, client = [key(i)[:40] for i in range(option("keys", 900))], "/ip4/%s/tcp/6881" % owner.ip
    having = lambda wanted: sum(each(lambda t: wanted in (offered(reader, t, owner) or []), torrents, 16))
    owner.batch(torrents, addresses=[address(1)])
    wait(lambda: owner.saved(torrents) == len(torrents), 90, "the offers to be saved")
    if not control:
        each(lambda t: announce(owner, t), torrents, 24)
        wait(lambda: owner.saved(torrents) == having(client) == len(torrents), 120, "the announces to be saved", 2)

    owner.kill()
    owner.wipe()
    net.flags.clear()  # The default cap.
    owner.start().ready()
    owner.batch(torrents, addresses=[address(2)])
    began = time.time()
    for i in range(1, 6):
        sleep_until(began + 30 * i)
        saved, found = owner.saved(torrents), having(address(2))
        say(saved, "keys are saved, and", found, "have the new address; the owner is", owner.role())
    if found < len(torrents):
        return "after 150 s, %d of %d keys are saved and %d have the new address" % (saved, len(torrents), found)


run(main, 700)
