"""A failed call for once takes no reader back.

A pointer says "release 1". While its owner's router lets no reply in that is about as long as a receipt, the owner
runs "pointer set --once" with "release 2", which readers get but which is not saved. The control leaves --once out.
"""

import concurrent.futures
import time

from harness import Setup, option, run, say


def main(net, control):
    nodes = net.grow(12)
    net.settle()
    owner, reader = nodes[11], nodes[5]
    if owner.command("pointer", "set", "releases", "release 1")[0]:
        raise Setup("the first value was not saved")
    seen = []

    def read_for(seconds, done=lambda: False):
        end = time.time() + seconds
        while time.time() < end and not done():
            code, p = reader.call("GET", "/v1/pointers/%s/releases" % owner.peer)
            if code == 200 and (not seen or seen[-1][0] != p["value"]):
                seen.append((p["value"], p["seq"]))
                say("the reader gets", seen[-1])
            time.sleep(0.5)

    read_for(1)
    heal = net.drop("ip daddr %s udp length 121-%d" % (owner.ip, option("size", 200)))
    with concurrent.futures.ThreadPoolExecutor() as pool:
        call = pool.submit(owner.command, "pointer", "set", "releases", "release 2", *([] if control else ["--once"]))
        read_for(80, call.done)
    say("pointer set:", call.result())
    heal()
    read_for(20)
    values = [value for value, _ in seen]
    if values[:2] != ["release 1", "release 2"]:
        raise Setup("the reader never saw the second value")
    if len(values) > 2:
        return "one reader got, in this order: %s" % ", ".join("%r (seq %d)" % s for s in seen)


run(main, 230)
