#!/usr/bin/env python3
"""Ten members and no liars. A watcher's disk takes no write for 15 s, while the watched key is updated. Takes a minute.

J3 says that a watch goes on while lookups fail. So it must show a later update once the disk is back.
--control leaves the disk alone. It needs disks.py beside it.
"""
import subprocess, time
import disks
disks.with_own_mounts()
import common, lib
from lib import option, say


def main(net, control):
    disks.machines(net)
    nodes = net.grow(10)
    net.settle()
    owner, watcher, key = nodes[4], nodes[5], lib.key("watched")
    common.saved(owner.put(key, [lib.address(1)]))
    watch = common.Watch(watcher, "/v1/providers/" + key)
    waiter = subprocess.Popen([lib.PROGRAM, "find", "--wait", lib.key("awaited"), "--api", "http://127.0.0.1:%d" % (10000 + watcher.i)], text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    net.helpers.append(waiter)
    lib.wait(watch.owners, 15, "the first page")
    time.sleep(3)
    watcher.stall(not control)
    end = time.time() + option("stall", 15)
    common.saved(owner.put(key, [lib.address(2)]))
    common.saved(owner.put(lib.key("awaited"), [lib.address(2)]))
    lib.sleep_until(end)
    watcher.stall(False)
    time.sleep(5)
    common.saved(owner.put(key, [lib.address(3)]))
    shows = lambda a: [r["addresses"] for r in a.get("records", [])] == [[lib.address(3)]]
    common.need(shows(watcher.find(key)[1]), "the watcher's node has not recovered")
    end = time.time() + 70
    while watch.is_alive() and not shows(watch.lines[-1][1]) and time.time() < end:
        time.sleep(0.5)
    say("find --wait:", waiter.poll(), waiter.poll() is not None and waiter.stdout.read()[:160].strip())
    last = watch.lines[-1][1]
    if not shows(last):
        return "the watch %s after %s: %s" % ("is behind" if watch.is_alive() else "has ended", last.get("status"), last.get("detail"))


lib.run(main, 240)
