"""A gateway whose machine has slept gives no answer from before that.

A record is withdrawn 70 s before the machine wakes. --control pauses the gateway instead, so that its clocks run on.
"""

import http.client
import time

from harness import address, clocks, key, need, run, saved, say


def main(net, control):
    nodes = [net.new() for _ in range(12)]
    gateway = nodes[3]
    gateway.flags += ["--gateway", f"{gateway.ip}:8443"]
    net.grow(nodes)
    net.settle()
    time.sleep(10)

    def visit():
        connection = http.client.HTTPConnection(gateway.ip, 8443, timeout=30)
        connection.request("GET", f"/v1/providers/{key(1)}?online=false")
        response = connection.getresponse()
        say(response.status, "Age:", response.getheader("Age"))
        return response.status

    saved(nodes[5].put(key(1), [address(1)]))
    need(visit() == 200, "the record was not found")
    mend, paused_at = net.cut([gateway]), time.time()
    gateway.pause()
    saved(nodes[5].withdraw(key(1)))
    time.sleep(70)
    if control:
        gateway.resume()
    else:
        clocks.wake(gateway, paused_at)
    mend()
    time.sleep(1)
    return visit() == 200 and "a record that was withdrawn 70 s ago is given as a fresh answer"


run(main)
