#!/usr/bin/env python3
"""A community has two reachable members and a reader behind a NAT. One member is switched off, and the other restarts. Its renewed
offer must stay findable, and so must a torrent that its client announces at a new port. With --control it does not restart.
--seconds=N says how long to watch."""
import sys
sys.dont_write_bytecode = True
sys.path.append(__import__("os").environ["LANTERNWAY_BUGS"] + "/owning")
from owner import *


def main(net, control):
    owner, other = net.grow(2)
    net.settle()
    reader, k, torrent = net.new(), key("file"), key("torrent")[:40]
    net.replies_only([reader])
    reader.start().ready()
    seed = lambda port: owner.raw("GET", "/announce?info_hash=%s&peer_id=-XX0000-aaaaaaaaaaaa&port=%d&left=0&uploaded=0&downloaded=0"
                                  "&compact=1&event=started" % (urllib.parse.quote(bytes.fromhex(torrent)), port))
    owner.put(k, [address(1)], ttl=180)
    seed(6881)
    wait(lambda: offered(reader, k, owner) and offered(reader, torrent, owner), 60, "the records to be found")
    time.sleep(10)

    other.stop()
    if not control:
        owner.stop()
        owner.start().ready()
    end = time.time() + option("seconds", 260)
    time.sleep(30)
    seed(6882)
    while time.time() < end:
        time.sleep(30)
        got = offered(reader, k, owner), offered(reader, torrent, owner)
        say(got, owner.role(), owner.raw("GET", "/healthz")[0], owner.progress([k])[0].get("error"))
    if not got[0] or not any(a.endswith("/6882") for a in got[1] or []):
        return "the owner runs and answers lookups, but its renewed offer is %s and the torrent is at %s" % (got[0] or "not found", got[1])


run(main, option("seconds", 260) + 200)
