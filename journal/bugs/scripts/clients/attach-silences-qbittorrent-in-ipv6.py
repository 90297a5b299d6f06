#!/usr/bin/env python3
"""C15, C18: qBittorrent is attached on a machine that has only IPv6. It then stops one torrent, and seeds another.

In the control the machine has IPv4 too.
"""
import sys; sys.dont_write_bytecode = True
from home import *


def story(w):
    found(w, six=9, before=lambda: CONTROL or w.sh("ip -4 addr flush dev eth0"))
    stopped, seeded, client = Torrent(w, "stopped", TRACKER), Torrent(w, "seeded"), QBittorrent(w)
    client.add(stopped, seeded)
    need("the torrent that names the tracker is published", lambda: w.addresses(stopped.hash))
    time.sleep(35)
    say(w.run(PROGRAM, "attach", "qbittorrent").stdout)
    published = holds(lambda: w.addresses(seeded.hash), 70, 3)
    time.sleep(35)
    say(client.trackers(seeded.hash))
    client.call("torrents/pause", hashes=stopped.hash)
    withdrawn = holds(lambda: not w.addresses(stopped.hash), 65, 3)
    if not published or not withdrawn:
        return f"the attached seed is published: {bool(published)}; the stopped one is withdrawn: {bool(withdrawn)}"


main(story)
