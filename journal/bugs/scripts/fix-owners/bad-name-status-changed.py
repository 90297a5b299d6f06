#!/usr/bin/env python3
"""The documents of 664b5929 give 422 for a malformed IPNS record. With --control the name is bad, and is only looked up."""
import sys
sys.dont_write_bytecode = True
sys.path.append(__import__("os").environ["LANTERNWAY_BUGS"] + "/owning")
from owner import *

NAME = "/routing/v1/ipns/k51qzi5uqu5dlvj2baxnqndepeb86cbk3ng7n3i46uzyxzyqj2xjonzllnv0v8"


def main(net, control):
    node = net.grow(2)[0]
    net.settle()
    link = http.client.HTTPConnection("127.0.0.1", 10000 + node.i, timeout=30)
    if control:
        link.request("GET", "/routing/v1/ipns/bad", headers={"Accept": "application/vnd.ipfs.ipns-record"})
    else:
        link.request("PUT", NAME, b"no record", {"Content-Type": "application/vnd.ipfs.ipns-record"})
    response = link.getresponse()
    say(response.status, response.read())
    if response.status != 422:
        return "the answer is %d, where 664b5929 documents 422" % response.status


run(main, 120)
