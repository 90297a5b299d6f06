#!/usr/bin/env python3
"""A busy reader's `store` is damaged and salvaged, and then its `marks` is deleted, as the node advises for a bad sector.
Afterwards an owner that it has never heard of publishes. --control leaves out the salvage, and --keep-marks the deletion."""
import sys

sys.dont_write_bytecode = True
from common import *


def main(net, control):
    net.flags += ["--upload-cap", "0"]
    members = net.grow(9)
    net.settle()
    owner, reader = clients(net, 2)
    keys, store = [lib.key(i) for i in range(5800)], reader.data + "/store"
    for m in members:
        m.batch(keys, addresses=[lib.address(1)])
    lib.wait(lambda: all(m.status().get("unsaved") == 0 for m in members), 400, "the members' libraries", 2)
    lib.say("the reader's list:", tally(line["status"] for line in find_all(reader, keys)))
    reader.stop()
    if not os.path.exists(reader.data + "/marks"):
        raise lib.Setup("the reader has no file marks")
    if not control:
        with open(store, "r+b") as f:
            os.pwrite(f.fileno(), bytes(4096), 40960)
        if reader.start().process.wait(30) == 0:
            raise lib.Setup("the damage was not noticed")
        os.rename(store, store + ".damaged")
        reader.start().ready()
        time.sleep(3)
        lib.say("after the salvage:", codes(reader, keys[:4]))
        reader.stop()
    if "--keep-marks" not in sys.argv:
        os.remove(reader.data + "/marks")
    reader.start().ready()
    time.sleep(10)

    new, again, own = lib.key("new"), lib.key("again"), lib.key("own")
    calls = [owner.put(new, [lib.address(1)]), owner.put(again, [lib.address(1)]), owner.withdraw(again)]
    lib.say("while one is withdrawn:", codes(reader, [again]))
    calls.append(owner.put(again, [lib.address(2)], ttl=120))
    if {c[0] for c in calls} != {200}:
        raise lib.Setup("not saved")
    lib.say("the reader's own PUT:", reader.put(own, [lib.address(1)])[0], "and its lookup:", codes(reader, [own]))
    end = time.time() + lib.option("wait", 65)
    while True:
        got, others = codes(reader, [new, again]), codes(members[0], [new, again])
        lib.say("reader:", got, "another:", others, "renewal", [r["renewal"] for r in members[0].find(again)[1].get("records", [])])
        if got == [200, 200]:
            return None
        if time.time() > end:
            return "records that were saved after both faults give %s, and %s elsewhere" % (got, others)
        time.sleep(20)


lib.run(main, 1500)
