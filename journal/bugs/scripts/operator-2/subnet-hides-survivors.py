#!/usr/bin/env python3
"""Twelve members have addresses in one /24, as in a hall of residence, under the default subnet_limit. One saves 12 records.
All but --left (default 1) go off, and a reader elsewhere looks the keys up. --control gives each member a subnet of its own."""
import sys
sys.dont_write_bytecode = True
from common import *


def main(net, control):
    text = open(net.file).read().replace("subnet_limit = 2", "subnet_limit = 4")  # as "network new" writes it
    with open(net.file, "w") as f:
        f.write(text)
    if not control:
        lib.ip = lambda i: "198.19.0.%d" % (10 + i) if i < 12 else ip(i)
    link = found(net).invite()
    for _ in range(11):
        join(net, link)
    net.settle()
    reader, keys = join(net, link, True), [key(i) for i in range(12)]
    for k in keys:
        wait(lambda: net.nodes[11].put(k, [address(1)])[0] == 200, 120, "a record to be saved")
    time.sleep(option("age", 30))
    each(Node.stop, net.nodes[option("left", 1):12])
    missed, late = set(keys), []
    for turn in range(4):
        time.sleep(30)
        got = each(lambda k: reader.find(k)[0], keys, 3)
        missed &= {k for k, code in zip(keys, got) if code != 200}
        say(collections.Counter(got), len(missed), "missed each time;", codes(reader))
        late += got if turn >= 2 else []
    if len(late) - late.count(200) >= 3:
        return "%d of %d lookups of saved records failed over 90 s after the others had gone" % (len(late) - late.count(200), len(late))


run(main)
