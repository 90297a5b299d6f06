#!/usr/bin/env python3
"""One member upgrades before its community, and then does what the programs tell it to.
--control upgrades the rest instead. --from=COMMIT names the earlier release."""
import sys

sys.dont_write_bytecode = True
from common import *


def main(net, control):
    earlier = build(net, option("from", "3bba735"))
    use(earlier)
    nodes, file = net.grow(10), key("holiday.mkv")
    owner, reader = nodes[-2:]
    net.settle()
    must(owner.put(file, [address(1)], ttl=40), "the offer")

    owner.stop()
    use(PRESENT)
    owner.start().ready()
    wait(lambda: "other-version" in codes(owner), 90, "the status to name the versions")
    fix = next(d["fix"] for d in owner.status()["diagnosis"] if d["code"] == "other-version")
    say("the status says:", fix)
    if control or "install the release that it runs" not in fix or "backup" in fix:
        each(Node.stop, nodes)
        net.settle(net.grow(nodes))
    else:
        owner.stop()
        use(earlier)
        owner.start()
        time.sleep(3)
        if owner.process.poll() is not None:
            said = open(owner.data + ".log").read().split("msg=stopped")[-1].strip()
            say("that release says:", said)
            if "corrupt" not in said:
                return "the release that the status advises refuses the folder"
            os.rename(owner.data + "/store", owner.data + ".store")
            owner.start()
        owner.ready()
    time.sleep(65)
    code = reader.find(file)[0]
    if code != 200:
        return "a saved and renewed offer is gone: a reader gets %d, and its owner lists %r" % (code, owner.command("list")[1])


run(main, 600)
