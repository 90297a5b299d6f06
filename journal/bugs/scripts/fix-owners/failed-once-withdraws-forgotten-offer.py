#!/usr/bin/env python3
"""A node behind a NAT saves an offer and a pointer after its backup was made. The backup is restored, and during an outage a PUT
for once under each key fails. Both saved records must stay until they expire. With --control the two PUTs are left out.
--wipe loses the disk but for the identity, in place of the restore."""
import sys
sys.dont_write_bytecode = True
sys.path.append(__import__("os").environ["LANTERNWAY_BUGS"] + "/owning")
from owner import *


def main(net, control):
    nodes = net.grow(10)
    net.settle()
    owner, reader, k = net.new(), nodes[6], key("file")
    net.replies_only([owner])
    owner.start().ready()
    must(owner.put(key("first"), [address(0)]), "a first offer")
    owner.stop()
    owner.backup()
    owner.start().ready()
    must(owner.put(k, [address(1)]), "the offer")
    must(owner.call("PUT", "/v1/pointers/p", {"value": "one"}), "the pointer")
    owner.stop()
    owner.wipe() if "--wipe" in sys.argv else owner.restore()
    owner.start().ready()
    must(owner.put(key("other"), [address(0)]), "an offer after the restore")
    pointer = lambda: reader.call("GET", "/v1/pointers/%s/p" % owner.peer)
    if offered(reader, k, owner) != [address(1)] or pointer()[1].get("value") != "one":
        raise Setup("the records are not found after the restore")

    heal = net.cut([owner])
    calls = [] if control else [
        meanwhile(lambda: owner.put(k, [address(2)], renew=False)),
        meanwhile(lambda: owner.call("PUT", "/v1/pointers/p", {"value": "two", "renew": False}))]
    for call in calls:
        code, problem = call()
        say("PUT for once:", code, problem.get("detail"))
        if code != 503 or problem.get("findable") or problem.get("not_undone"):
            raise Setup("the PUT was to fail plainly")
    time.sleep(60 if control else 1)
    heal()
    time.sleep(70)

    got, (code, answer) = offered(reader, k, owner), pointer()
    say("the owner lists:", owner.progress([k]))
    if got != [address(1)] or answer.get("value") != "one":
        return "after PUTs for once that got 503, the saved offer is %s and the pointer is %s" % (got or "not found", answer.get("value", code))


run(main, 400)
