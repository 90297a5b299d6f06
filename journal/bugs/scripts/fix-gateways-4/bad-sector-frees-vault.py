#!/usr/bin/env python3
"""One of eight members has one bad sector in its oldest file of `held`. The others have its records. The owner updates
all other keys until most of the vault is dead. The oldest file should then go. --control leaves the sector sound."""
import sys; sys.dont_write_bytecode = True
import os
sys.path.insert(0, os.path.abspath(os.environ.get("LANTERNWAY_SCRIPTS", "journal/bugs/scripts")) + "/fix-disks")
from common import *


def main(net, control):
    net.flags += ["--upload-cap", "0"]
    members, last = net.grow(7), net.new()
    with ScratchedDisk(last) as disk:
        owner, reader, keys = fill(net, members, last)
        last.stop()
        disk.prepare(first_file(last), 1000)
        with open(disk.path, "rb") as f:
            sector = os.pread(f.fileno(), 4096 * 3, 999 * 4096)
        hit = [k for k in keys if net.stored_key(k)[1:] in sector]
        net.grow([last, owner])
        net.settle(members + [last])
        if not control:
            disk.scratch()
        rest, files = [k for k in keys if k not in hit], lambda: sorted(os.listdir(last.data + "/held"))
        for i in range(4):
            library(owner, rest, MIRRORS + [lib.address(i + 2)])
            lib.say(files())
        owner.stop()
        end = time.time() + 640
        while os.path.exists(disk.path) and time.time() < end:
            time.sleep(20)
            lib.say(files(), last.raw("GET", "/healthz")[0], last.status().get("disk_error"))
        if os.path.exists(disk.path):
            return "the oldest file is still there after two sweeps"
        last.kill()
        kept = b"".join(open(last.data + "/held/" + f, "rb").read() for f in files())
        for m in members:
            m.stop()
        last.start(through=[]).ready()
        lib.say("after a kill it holds", held([last]))
        if lost := [k for k in hit if net.stored_key(k)[1:] not in kept]:
            return "%d of the sector's %d records are gone from its disk" % (len(lost), len(hit))


with_own_mounts()
lib.run(main, 1000)
