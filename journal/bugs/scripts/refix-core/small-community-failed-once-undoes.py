#!/usr/bin/env python3
"""Of 4 members, one updates an offer, withdraws another and makes a third after its backup. It is restored while the other three are off, and a
PUT for once under each key fails plainly. When the others are back, its last words must stand. --control leaves out those PUTs."""
import sys
sys.dont_write_bytecode = True
sys.path.append(__import__("os").environ["LANTERNWAY_BUGS"] + "/owning")
from owner import *


def main(net, control):
    nodes = net.grow(4)
    net.settle()
    owner, others, client = nodes[1], [nodes[0]] + nodes[2:], net.new()
    net.replies_only([client])
    client.start().ready()
    keys = updated, withdrawn, added = key(1), key(2), key(3)

    def findable(reply):
        if not reply[1].get("findable"):
            raise Setup("not findable: %s" % reply[1])
    each(lambda k: findable(owner.put(k, [address(1)])), keys[:2])
    owner.stop()
    owner.backup()
    owner.start().ready()
    net.settle(nodes)
    findable(owner.put(updated, [address(2)]))
    findable(owner.withdraw(withdrawn))
    findable(owner.put(added, [address(2)]))
    want = [offered(client, k, owner) for k in keys]
    each(Node.stop, nodes)
    owner.restore()
    owner.start().ready()
    threading.Thread(target=lambda: [client.find(key(i)) and time.sleep(1) for i in range(100, 400)], daemon=True).start()
    wait(lambda: owner.role() == "serving", 120, "the owner to serve")
    say("the owner serves")
    for code, problem in [] if control else each(lambda k: owner.put(k, [address(3)], renew=False), keys):
        say("for once:", code, problem.get("detail"))
        if code != 503 or problem.get("findable") or problem.get("not_undone"):
            raise Setup("the PUT was to fail plainly")
    time.sleep(30 if control else 1)
    each(lambda n: n.start().ready(), others)
    net.settle(nodes)
    time.sleep(65)
    got = [offered(others[0], k, owner) for k in keys]
    if got != want:
        return "the updated, withdrawn and added keys give %s in place of %s" % (got, want)


run(main, 450)
