"""A club does not wait for a member that is on, although strangers can no longer reach that.

One of a club's two members loses its open port, and goes on as a client. After a night both are on again, and so a key
without records must be not found. With --control the port is open again in the morning.
"""

import time

from harness import Node, each, key, run, say, wait
from harness.clubs import Club, switch_on
from harness.tools import holds


def main(net, control):
    founder, member = net.found(2)
    time.sleep(20)
    member.stop()
    reopen = net.replies_only([member])
    switch_on([member])
    wait(lambda: member.role() == "client", 200, "the member to become a client")

    each(Node.stop, net.nodes)
    net.minutes += 500
    if control:
        reopen()
    switch_on(net.nodes)
    if not holds(lambda: member.find(key("absent"))[0] == 404, 150, 5):
        say("the founder waits for", founder.call("GET", "/v1/missing")[1], "and the other is", member.peer)
        return "150 s after both came on, a key without records still times out"


run(main, 500, Club)
