#!/usr/bin/env python3
"""A node starts while its line is down, and a program watches one key. The line comes back after --down seconds, and the key gets a provider.
--way=running has the line fail under a running node, which has --others more watches. --control leaves the line up."""
import collections, os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.environ["LANTERNWAY_BUGS"] + "/checked")
import common
from lib import *


def main(net, control):
    nodes = net.grow(12)
    net.settle()
    watcher, owner, restarts = nodes[-1], nodes[4], option("way", "start") == "start"
    others = [common.Watch(watcher, "/v1/providers/" + key(("other", i))) for i in range(option("others", 0))]
    wait(lambda: all(w.lines for w in others), 90, "the other watches")
    restarts and watcher.stop()
    heal = (lambda: None) if control else net.cut([watcher])
    restarts and watcher.start().ready()
    watch = common.Watch(watcher, "/v1/providers/" + key(1))
    time.sleep(option("down", 65))
    say("the watch has", watch.code, [line.get("status", 200) for _, line in watch.lines], "and the node is", watcher.role())
    common.need(watch.is_alive(), "the watch has ended")
    heal()
    common.saved(owner.put(key(2), [address(2)]))
    wait(lambda: watcher.find(key(2))[0] == 200, 120, "the node's lookups to work")
    common.saved(owner.put(key(1), [address(1)]))
    began = time.time()
    say("lookups work, and the record is saved")
    while not watch.owners() and time.time() < began + option("patience", 130):
        time.sleep(0.2)
    took = time.time() - began
    say("after %.1f s the watch shows" % took, watch.owners())
    if took > 60:
        return "the watch still said 504 for %.0f s after the node's lookups worked and the record was saved" % took


run(main)
