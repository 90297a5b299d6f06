#!/usr/bin/env python3
"""One of eight members has one bad sector of 4 KiB in `held`. All seven others are up, and have its 5 records.
Their owner updates them, and then the member restarts. --control leaves the sector sound."""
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
        with open(disk.path, "rb") as f:
            sector = os.pread(f.fileno(), 4096, 1000 * 4096)
        hit = [k for k in keys if net.stored_key(k)[1:] in sector]
        if not hit:
            raise lib.Setup("no key in the sector")
        net.grow([last, owner])
        net.settle(members + [last])
        if not control:
            disk.scratch()
        lib.say("lookups:", codes(reader, hit), "at the member:", codes(last, hit))
        time.sleep(60)
        updates = lib.each(lambda k: owner.put(k, [lib.address(2)])[0], hit + [next(k for k in keys if k not in hit)])
        health = last.raw("GET", "/healthz")[0]
        lib.say("updates, the last of another key:", updates, "healthz:", health, last.status().get("disk_error"), "/v1/held lists", len(last.held()))
        last.stop()
        last.start()
        lib.wait(lambda: last.process.poll() is not None or last.role() == "serving", 90, "the restart")
        code = last.process.poll()
        lib.say("after a restart:", last.role(), "exit", code, open(last.data + ".log").readlines()[-1])
        if code is not None:
            os.rename(disk.path, disk.path + ".damaged")
            last.start().ready()
            time.sleep(15)
            lib.say("after following the advice:", last.role(), held([last, members[0]]), "healthz:", last.raw("GET", "/healthz")[0])
        if set(updates) != {200} or code is not None:
            return "updates of the sector's keys get %s, /healthz %d, and a restart exits with %s" % (updates[:-1], health, code)


with_own_mounts()
lib.run(main, 900)
