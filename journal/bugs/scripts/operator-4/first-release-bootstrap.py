#!/usr/bin/env python3
"""A node of 4aabb97 has two --bootstrap peers, of which one left days ago. It serves, saves and finds.
The community upgrades in place, and the node is started with the same command. --control keeps that peer.
--from=COMMIT and --to=COMMIT name the releases. --joined-first has the node join before the peer leaves."""
from common import *


def main(net, control):
    use(build(net, option("from", "4aabb97")))
    net.flags = ["--clock-offset=-100h"]
    nodes = net.grow(11)
    founder, leaver, other = nodes[0], nodes[1], nodes[-1]
    node, net.bootstrap = net.new(), [founder]
    start = lambda: node.start(through=[founder, leaver]).ready()
    if "--joined-first" in sys.argv:
        start()
    net.settle()
    time.sleep(5)
    each(Node.stop, net.up())
    net.flags = []
    if not control:
        nodes.remove(leaver)
    net.settle(net.grow(nodes), share=0.7)
    start()
    net.settle(share=0.7)
    time.sleep(option("run", 10))
    must(node.put(key("own"), [address(1)]), "the node's provide")
    must(other.put(key("film"), [address(2)]), "another's provide")
    must(node.find(key("film")), "the node's lookup")
    say("before the upgrade the node is", node.role(), "and saves and finds")

    each(Node.stop, net.up())
    use(build(net, option("to", "HEAD")))
    net.settle(net.grow(nodes), share=0.7)
    start()
    end, seen = time.time() + option("watch", 120), collections.Counter()
    while time.time() < end:
        time.sleep(5)
        code = node.find(key("film"))[0]
        if code == 200:
            return None
        seen[code] += 1
    must(other.find(key("film")), "another's lookup")
    return "since the upgrade the node's lookups gave %s, a provide %d, and its status is %s" % (dict(seen), node.put(key("new"), [address(3)])[0], codes(node))


run(main, 2400)
