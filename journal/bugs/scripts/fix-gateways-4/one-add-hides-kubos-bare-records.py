#!/usr/bin/env python3
"""C20: an attached Kubo has a file and no leases, and makes its round while its machine has no link.
The link comes, and a second file is added as soon as Kubo has its address. With --control none is added.
"""
import sys; sys.dont_write_bytecode = True
from tunnels import *


def story(w):
    w.found()
    began = time.time()
    kubo = UsersKubo(w, config={"Discovery.MDNS.Enabled": False}, start=False)
    cid = kubo.add(b"holiday" + os.urandom(8).hex().encode())
    w.sh("ip addr flush dev eth0; ip link set eth0 down")
    time.sleep(3)
    kubo.start()
    kubo.settle()
    time.sleep(max(0, began + 92 - time.time()))  # The node looks at Kubo every 30 s, and has just done so.
    w.sh(f"ip link set eth0 up; ip addr replace {HOME_IP}/24 dev eth0; ip route replace default via 198.18.100.1")
    need("Kubo has an address", lambda: HOME_IP in str(kubo.named()), 90)
    say("Kubo has an address")
    if not CONTROL:
        second = kubo.add(b"second")
        need("the second file is found", lambda: is_at(w, second, HOME_IP), 60)
        say("the second file is found")
    need("the first file is published", lambda: w.addresses(cid), 90)
    if not holds(lambda: is_at(w, cid, HOME_IP), 100, 2):
        say(w.addresses(cid))
        return "100 s later the first file's record still has no address"


main(story)
