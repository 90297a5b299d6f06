#!/usr/bin/env python3
"""No find: a load with a checker. 664b5929 writes the folders, with `held`, and is killed. The present program then takes updates
while disks go away or fill up, and nodes are killed, paused and cut off. At last each faulted member is alone, after a remount,
and must give all that it signed for."""
import base64, random, sys, threading

sys.dont_write_bytecode = True
from common import *


def main(net, control):
    present, lib.PROGRAM = lib.PROGRAM, lib.option("old", lib.PROGRAM)
    net.flags += ["--upload-cap", "0"]
    members = net.grow(8) + [net.new(), net.new()]
    with Disk(members[8]) as a, Disk(members[9]) as b:
        net.grow([members[8]])
        owner, reader, keys = fill(net, members[:9], members[9])
        lib.each(lib.Node.kill, members + [reader])
        lib.PROGRAM = present
        net.grow(members + [owner, reader])
        lib.say("after the upgrade:", held(members))
        net.settle(members)
        acks, seen, wrong, counts, end = collections.defaultdict(list), {}, [], collections.Counter(), time.time() + 150

        def work(mine):
            while time.time() < end:
                k = random.choice(mine)
                code, d = owner.put(k, [lib.address(random.randrange(10**9))])
                counts["put", code] += 1
                if code == 200:
                    acks[k].append((time.time(), d.get("record", d)["seq"], json.dumps(d["receipts"])))
                k, began = random.choice(mine), time.time()
                code, d = reader.find(k, "online=false")
                counts["get", code] += 1
                seq = d["records"][0]["seq"] if code == 200 else None
                if code == 404 or seq and seq < max([seen.get(k, 0)] + [s for t, s, _ in acks[k] if t < began - 60]):
                    wrong.append((k, code, seq))
                seen[k] = seq or seen.get(k, 0)
                time.sleep(0.3)

        threads = [threading.Thread(target=work, args=(keys[i:800:8],), daemon=True) for i in range(8)]
        [t.start() for t in threads]
        while time.time() < end:
            disk, fault = random.choice([a, b]), random.choice(["away", "away", "full", "pause", "cut", "kill"])
            n, undo = disk.node, lambda: None
            if fault == "away":
                for name in os.listdir(n.data + "/held"):
                    with contextlib.suppress(OSError, lib.Setup):
                        disk.forget(n.data + "/held/" + name)
                disk.away()
                undo = disk.back
            elif fault == "full":
                subprocess.run(["fallocate", "-l", "400M", disk.mount + "/ballast"], capture_output=True)
                undo = lambda: os.remove(disk.mount + "/ballast")
            elif fault == "pause":
                n.pause()
                undo = n.resume
            elif fault == "cut":
                undo = net.cut([n])
            time.sleep(random.uniform(1, 10))
            killed = fault == "kill" or random.random() < 0.5
            if killed:
                n.send(9)  # Its exit may have to wait for the disk.
            undo()
            if killed:
                n.kill()
                n.start().ready(20)
            counts[fault] += 1
            time.sleep(4)
        [t.join() for t in threads]
        time.sleep(10)
        lib.say(dict(counts), [(d.node.role(), d.node.status().get("disk_error")) for d in (a, b)])
        lib.each(lib.Node.kill, members + [owner, reader])
        stored = {net.stored_key(k)[1:]: k for k in keys}
        for disk in a, b:
            disk.reboot()
            n = disk.node.start().ready(20)
            have = collections.defaultdict(int)
            for r in n.held():
                raw = base64.b64decode(r["signed"])
                k = next((stored[raw[i:i + 32]] for i in range(len(raw)) if raw[i:i + 32] in stored), "")
                have[k] = max(have[k], r["seq"])
            signed = [(k, s) for k in list(acks) for _, s, by in acks[k] if n.peer in by]
            lost = [k for k, s in signed if have[k] < s] + [k for k in keys if not have[k]]
            lib.say("signed", len(signed), "lacks", len(lost))
            wrong += lost
            n.kill()
        if wrong:
            return "%d wrong, such as %s" % (len(wrong), wrong[:3])


with_own_mounts()
lib.run(main, 600)
