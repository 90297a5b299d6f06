"""A gateway's answer to a list has a line for each key, or else does not end properly.

The visitor closes its sending half of the connection after the request, as "nc -N" does. --control leaves it open.
"""

import http.client
import json
import socket

from harness import key, run


def main(net, control):
    nodes = [net.new() for _ in range(12)]
    nodes[3].flags += ["--gateway", f"{nodes[3].ip}:8443"]
    net.grow(nodes)
    net.settle()
    connection = http.client.HTTPConnection(nodes[3].ip, 8443, timeout=60)
    connection.request("POST", "/v1/lookups", json.dumps({"keys": [key(i) for i in range(50)]}))
    if not control:
        connection.sock.shutdown(socket.SHUT_WR)
    try:
        lines = connection.getresponse().read().splitlines()
    except (OSError, http.client.HTTPException):
        return control and "the list was broken off"
    return len(lines) != 50 and f"the answer has ended properly after {len(lines)} of 50 lines"


run(main)
