"""A torrent that qBittorrent runs stays published, through its own pauses and through a restart of the node.

Each story has a machine of its own, and --story=NAME plays only that one.
--control leaves out the condition that a story's first sentence ends with.
"""

import os
import socket
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from harness import each, need, option, run, say, wait
from harness.homes import Homes, libc
from harness.programs import Machine, QBittorrent, Torrent, bencode, published
from harness.tools import holds


def enter(machine):
    """Moves the calling thread, and those that it starts, to the machine's network."""
    with open(f"/proc/{machine.node.space.pid}/ns/net") as theirs:
        need(libc.setns(theirs.fileno(), 0) == 0, "setns")


class OtherTracker(BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(200)
        self.end_headers()
        self.wfile.write(bencode({"interval": 1800, "peers": ""}))

    def log_message(self, *_):
        pass


def tier(machine, is_found, control):
    """A resumed torrent is published again, also if another tracker comes after the node's in its tier."""
    enter(machine)
    other = ThreadingHTTPServer(("", 6969), OtherTracker)
    threading.Thread(target=other.serve_forever, daemon=True).start()
    client, torrent = QBittorrent(machine), Torrent(machine, "film")
    torrent.data = torrent.data.replace(bencode("announce") + bencode(machine.tracker), b"")
    client.add(torrent)
    time.sleep(3)
    client.call("torrents/addTrackers", hash=torrent.hash, urls="http://0.0.0.0:7500/announce")
    wait(lambda: is_found(torrent), 60, "the torrent to be found")
    if not control:
        client.call("torrents/addTrackers", hash=torrent.hash, urls="http://0.0.0.0:6969/announce")
    time.sleep(5)
    client.call("torrents/pause", hashes=torrent.hash)
    wait(lambda: not is_found(torrent), 60, "the withdrawal")
    time.sleep(5)
    client.call("torrents/resume", hashes=torrent.hash)
    return not holds(lambda: is_found(torrent), 120, 1) and "two minutes after its resume it is not found"


def leech(machine, torrent, number):
    """Stays connected as a peer who has nothing, and comes back if it is dropped."""
    while True:
        try:
            with socket.create_connection(("127.0.0.1", 6881), source_address=(f"127.0.9.{number}", 0)) as peer:
                peer.sendall(b"\x13BitTorrent protocol" + bytes(8) + bytes.fromhex(torrent.hash) + os.urandom(20))
                peer.sendall(b"\0\0\0\1\2")  # It is interested.
                while peer.recv(1 << 16):
                    pass
        except OSError:
            pass
        time.sleep(1)


def busy(machine, is_found, control, *settings):
    """A restart of the node withdraws no running torrent, also if the client has all the connections that it takes."""
    enter(machine)
    client = QBittorrent(machine, "MaxConnections=20", *settings)
    popular, quiet = Torrent(machine, "popular"), Torrent(machine, "quiet")
    client.add(popular)
    wait(lambda: is_found(popular), 60, "the torrent to be found")
    for number in range(1, 10 if control else 60):
        threading.Thread(target=leech, args=(machine, popular, number), daemon=True).start()
    time.sleep(5)
    machine.node.stop()
    machine.node.start().ready()
    client.add(quiet)  # The node sees that the client shakes hands.
    wait(lambda: is_found(quiet), 60, "the new torrent to be found")
    return holds(lambda: not is_found(popular), 75, 1) and "a running seed has been withdrawn"


def busy_without_utp(*story):
    return busy(*story, "BTProtocol=TCP")


def paused(machine, is_found, control, *settings, keeps_one=True):
    """A torrent is withdrawn if it is paused or removed, also if the node is off at that time."""
    client = QBittorrent(machine, *settings)
    kept, resting, removed = (Torrent(machine, name) for name in ("kept", "resting", "removed"))
    for torrent in kept, resting, removed:
        client.add(torrent)
        wait(lambda: is_found(torrent), 60, "the torrent to be found")
    if keeps_one:  # A client with a peer may be full, and has to show that it is not.
        enter(machine)
        threading.Thread(target=leech, args=(machine, kept, 1), daemon=True).start()
    time.sleep(5)
    if not control:
        machine.node.stop()
    client.call("torrents/pause", hashes=resting.hash if keeps_one else "all")
    client.call("torrents/delete", hashes=removed.hash, deleteFiles="false")
    time.sleep(3)
    if not control:
        machine.node.start().ready()
    holds(lambda: not is_found(resting) and not is_found(removed), 90, 1)
    time.sleep(3)
    found = [torrent.name for torrent in (kept, resting, removed) if is_found(torrent)]
    return found != ["kept"] * keeps_one and f"these are found: {found}"


def paused_without_utp(*story):
    return paused(*story, "BTProtocol=TCP")


def all_paused(*story):
    return paused(*story, keeps_one=False)


def main(net, control):
    stories = [busy, busy_without_utp, paused, paused_without_utp, all_paused, tier]
    stories = [s for s in stories if s.__name__ == option("story", "")] or stories
    net.versions = lambda i: "4"
    nodes = net.grow(10 + len(stories))
    net.settle()

    def play(i):
        name, machine = stories[i].__name__, Machine(nodes[10 + i])
        broken = stories[i](machine, lambda torrent: published(nodes[i], machine, torrent.hash), control)
        say(name + ":", broken or "as promised")
        return broken and name

    return ", ".join(filter(None, each(play, range(len(stories)))))


run(main, kind=Homes)
