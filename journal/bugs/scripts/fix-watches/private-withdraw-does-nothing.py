#!/usr/bin/env python3
"""A private torrent was provided by its hash. The node is restored from an earlier backup, and the torrent is withdrawn by its file. The control's torrent is public."""
import sys
sys.dont_write_bytecode = True
sys.path.insert(0, __import__("os").environ["LANTERNWAY_BUGS"] + "/calling")
from common import *


def main(net, control):
    nodes = net.grow(11)
    net.settle()
    owner, info = nodes[5], b"d4:name4:ours6:pieces0:7:privatei%dee" % (not control)
    k, path = hashlib.sha1(info).hexdigest(), os.path.join(net.folder, "ours.torrent")
    with open(path, "wb") as f:
        f.write(b"d4:info" + info + b"e")
    owner.stop(), owner.backup(), owner.start().ready()
    net.settle()
    save(owner, k)
    owner.stop(), owner.restore(), owner.start().ready()
    net.settle()
    code, out, err = command(owner, "withdraw", path)
    say("exit code", code, out, err)
    time.sleep(61)
    if code == 0 and owner.peer in owners(nodes[6].find(k)[1]):
        return "withdraw exited with 0, and a minute later the record is still found"


run(main, 600)
