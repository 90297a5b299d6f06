"""Torrents that real clients start and stop while their node is cut off have the right records afterwards.

The node is cut off for --seconds, and half of the torrents are stopped at the end of that.
"""

import itertools
import signal
import time

from harness import option, run, wait
from harness.homes import Homes
from harness.programs import QBittorrent, Torrent, Transmission, aria2, found, published, rtorrent
from harness.tools import holds


def main(net, control):
    machine, reader = found(net)
    qbittorrent, transmission = QBittorrent(machine), Transmission(machine)
    mend = net.cut([machine.node])

    def start(client, torrent, seed, port):
        """Returns the function that stops it."""
        if client == "qbittorrent":
            qbittorrent.add(torrent, seed)
            return lambda: qbittorrent.call("torrents/pause", hashes=torrent.hash)
        if client == "transmission":
            transmission.add(torrent)
            return lambda: transmission.call("torrent-stop", ids=[torrent.hash])
        process = aria2(machine, torrent.file, port) if client == "aria2" else rtorrent(machine, torrent, port)
        return lambda: process.send_signal(signal.SIGINT)

    cases = itertools.product(["qbittorrent", "transmission", "aria2", "rtorrent"], ["seed", "download"], [True, False])
    stays, stops = {}, []
    for port, (client, kind, staying) in enumerate(cases, 7001):
        torrent = Torrent(machine, f"{client}-{kind}-{'stays' if staying else 'stops'}", seed=kind == "seed")
        stays[torrent], stop = staying, start(client, torrent, kind == "seed", port)
        if not staying:
            stops.append(stop)
    time.sleep(option("seconds", 150))
    for stop in stops:
        stop()
    time.sleep(15)
    mend()
    wait(lambda: machine.node.find("00" * 20)[0] == 404, 180, "lookups to settle", 2)

    def wrong():
        return [t.name for t, staying in stays.items() if published(reader, machine, t.hash) != staying]

    if not holds(lambda: not wrong(), 60, 5):
        return f"the records of these are wrong: {wrong()}"


run(main, kind=Homes)
