#!/usr/bin/env python3
"""The last signer of 17,000 records has one bad sector of 4 KiB, which has about 5 of them. Two newcomers copy from it.
--control leaves the sector sound."""
import sys

sys.dont_write_bytecode = True
from common import *


def main(net, control):
    net.flags += ["--upload-cap", "0"]
    members, last = net.grow(7), net.new()
    with ScratchedDisk(last) as disk:
        owner, reader, keys = fill(net, members, last)
        last.stop()
        disk.prepare(first_file(last), 1000)
        last.start().ready()
        net.settle(members + [last])
        for m in members:
            m.kill()
        if not control:
            disk.scratch()
        net.bootstrap = [last] * 3
        new = net.grow(lib.option("new", 2))
        end = time.time() + lib.option("wait", 180)
        while time.time() < end and min(held(new)) < len(keys) - 6:
            time.sleep(10)
            lib.say([(n.role(), n.status().get("held")) for n in [last] + new])
        have, roles = held(new), [n.role() for n in new]
        if max(have) < len(keys) - 6:
            return "the newcomers are %s with %s of %d records" % (roles, have, held([last])[0])


with_own_mounts()
lib.run(main, 900)
