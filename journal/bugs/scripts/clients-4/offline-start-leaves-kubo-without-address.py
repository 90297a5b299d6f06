#!/usr/bin/env python3
"""C20: an attached Kubo has a file and no leases, and starts while its machine has no link. The link comes after 75 s.

The machine can be reached directly. Another member's Kubo, which gets introductions only with --attached, then fetches the file.
With --control the link comes before Kubo starts.
"""
import sys; sys.dont_write_bytecode = True
from home import *


def story(w):
    w.found()
    kubo = UsersKubo(w, config={"Discovery.MDNS.Enabled": False}, start=False)  # The reader shares its link.
    cid = kubo.add(b"holiday" + os.urandom(8).hex().encode())
    connect = lambda: w.sh(f"ip link set eth0 up; ip addr replace {HOME_IP}/24 dev eth0; ip route replace default via 198.18.100.1")
    w.sh("ip addr flush dev eth0; ip link set eth0 down")
    time.sleep(3)
    if CONTROL:
        connect()
    kubo.start()
    kubo.settle()
    connect()
    need("the file is published", lambda: w.addresses(cid), 90)
    time.sleep(70)  # That is two of the node's looks at Kubo's addresses.
    say("the record has", w.addresses(cid)[:2], "and the node is", w.status()["role"])
    reader = AttachedKubo(w, "reader", {"Bootstrap": [], "Addresses.Gateway": [], "Discovery.MDNS.Enabled": False}, member=2)
    if "--attached" not in sys.argv:
        AttachedKubo(w, "other", member=2, start=False)  # A node has one attached Kubo, so the reader now has only its router.
    if not reader.run("--timeout=30s", "cat", cid, check=False).startswith("holiday"):
        say(reader.run("routing", "findprovs", cid, check=False), programs(w))
        return "two minutes after the link has come, another member cannot fetch the file"


main(story)
