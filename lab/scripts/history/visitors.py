"""The calls of people who run no node: at public gateways and trackers, and with "get".

One node in --doors is a gateway and a tracker, and follows a list of blocks. Faults befall it like any other.
"""

import hashlib
import http.client
import json
import random
import socket
import time
import urllib.parse
from argparse import Namespace
from pathlib import Path

import harness
from harness import Net, Node, need
from harness.tools import Json, saved

from . import mocks
from .clients import Clients, page_of, path_of

GATEWAY, TRACKER = 8443, 6969
OUTCAST = 249  # The number of the blocked node, which is no part of the history


class Visitors(Clients):
    def __init__(self, net: Net, options: Namespace):
        super().__init__(net, options)
        self.vias = [f"via{i}" for i in range(4)]  # The folders of verifying clients that are idle
        self.files: dict[str, bytes] = {}  # What is shared, by its hash

    def is_door(self, node: Node) -> bool:
        return bool(self.options.doors) and node.i % self.options.doors == 1

    def further_flags(self, node: Node) -> list[str]:
        flags = ["--gateway", f"{node.ip}:{GATEWAY}", "--public-tracker", f"{node.ip}:{TRACKER}"]
        return flags if self.is_door(node) else []

    def doors(self, n: int) -> list[Node]:
        """Returns up to so many that are running."""
        doors = [node for node in list(self.usable) if self.is_door(node)]
        return self.random.sample(doors, min(n, len(doors)))

    def invite_visitors(self) -> None:
        if not self.options.doors:
            return
        self.false_gateway = mocks.false_gateway(lambda path: fetch(self.doors(1)[0].ip, GATEWAY, path))
        self.publish_blocks()
        self.share_files()
        self.often(2, self.visit)
        self.often(1, self.via)
        self.often(0.1, self.first_owners)
        self.often(0.3, self.look_for_outcast)
        self.often(0.1, self.announce)
        self.often(0.1, self.get)

    # Gateways

    def visit(self, door: Node | None = None, key: str = "") -> None:
        for node in [door] if door else self.doors(1):
            key, began = key or self.some_key(), time.time()
            query = "" if key.startswith("pointer") else "?online=false"
            code, headers, body = fetch(node.ip, GATEWAY, path_of(key) + query)
            page = page_of(code, json.loads(body or "{}"), began)
            page.update(age=int(headers["Age"]) if "Age" in headers else None, cache=headers.get("Cache-Control", ""))
            self.note_page("gateway", node.i, key, page)

    def first_owners(self) -> None:
        """Asks one gateway about a new key while that gets a first owner, another, and then the gateway itself."""
        key = harness.key(f"visited{next(self.numbers)}")
        for door in self.doors(1):
            self.visit(door, key)
            for owner, visits in (self.reader(), 2), (self.reader(), 5), (door, 1):
                n = next(self.numbers)
                if owner in self.usable and not self.ending:
                    self.put(owner, key, n, {"ttl_seconds": 600, "renew": False, "addresses": [harness.address(n)]})
                for _ in range(visits):
                    if door in self.usable and not self.ending:
                        self.visit(door, key)
                        time.sleep(3)

    def via(self) -> None:
        """Asks one or two real gateways, and a third of the time the false one as well."""
        doors, beside_liar = self.doors(self.random.choice([1, 2])), self.random.random() < 1 / 3
        with self.lock:
            if not doors or not self.vias:
                return
            folder = self.vias.pop(0)
        urls = [f"http://{door.ip}:{GATEWAY}" for door in doors] + [self.false_gateway] * beside_liar
        key, began = self.some_key(), time.time()
        page, code = self.command(folder, key, began, *[f"--via={url}" for url in urls])
        self.note_page("via", folder, key, page, exit=code, doors=[door.i for door in doors], beside_liar=beside_liar)
        self.vias.append(folder)

    # A followed list of blocks

    def publish_blocks(self) -> None:
        """A node publishes and leaves, and another puts it on a list."""
        outcast, moderator = self.net.make(OUTCAST), self.random.choice(self.members())
        self.net.replies_only([outcast])
        outcast.start("--network", self.link)
        assert outcast.process
        self.net.helpers.append(outcast.process)
        self.outcast_peer, self.list = outcast.ready().peer, f"/v1/followed/{moderator.peer}/banned"
        saved(outcast.put(harness.key("outcast"), [harness.address(0)], renew=False))
        outcast.kill()
        need(self.outcast_peer in json.dumps(moderator.find(harness.key("outcast"))), "the outcast was never shown")
        saved(moderator.call("PUT", "/v1/pointers/banned", {"value": "blocked:" + self.outcast_peer}))

    def look_for_outcast(self) -> None:
        """Asks a node and its gateway, and then has the node follow the list unless it does."""
        for node in self.doors(1):
            began, path = time.time(), path_of(harness.key("outcast")) + "?online=false"
            for code, body in node.raw("GET", path), fetch(node.ip, GATEWAY, path)[::2]:
                if code:
                    self.note("screened", node=node.i, began=began, shown=self.outcast_peer.encode() in body)
            began, (code, answer) = time.time(), node.call("GET", self.list)
            if code == 200 and not answer["followed"]:
                code, answer = node.call("PUT", self.list)
            if code == 200 and answer["count"]:
                self.note("following", node=node.i, began=began)

    # Public trackers

    def announce(self) -> None:
        """A member provides a torrent. A visitor announces it at one tracker, and a minute later one at another."""
        n, member = next(self.numbers), self.reader()
        torrent = harness.key(f"torrent{n}")[:40]
        code, answer = member.put(torrent, [f"/ip4/{member.ip}/tcp/6881"], 600, renew=False)
        story: Json = {"owner": member.i, "signed": answer.get("signed"), "member": f"{member.ip}:6881"}
        for i, door in enumerate(self.doors(2) if code == 200 else []):
            time.sleep(60 * i)
            began, source = time.time(), f"198.19.{250 + i}.{n % 250 + 1}"
            query = {"info_hash": bytes.fromhex(torrent), "peer_id": f"-XX0000-{i:012}", "port": 7000, "left": 1}
            path = "/announce?compact=1&ip=198.19.249.1&" + urllib.parse.urlencode(query)
            code, _, body = fetch(door.ip, TRACKER, path, source)
            reply = {"peers": peers_in(body), "warned": b"warning message" in body or b"failure reason" in body}
            if code == 200 and not self.ending:
                self.note("announced", node=door.i, key=torrent, began=began, **reply, **story)
            story["visitor"] = {"address": f"{source}:7000", "node": door.i, "began": began}

    # Shared files

    def share_files(self) -> None:
        """One node shares a folder, and another offers the same hashes at a server that sends wrong bytes."""
        folder = Path(self.net.folder, "films")
        folder.mkdir()
        for i in range(5):
            content = random.randbytes(50_000 * (i + 1))
            self.files[hashlib.sha256(content).hexdigest()] = content
            (folder / hashlib.sha256(content).hexdigest()).write_bytes(content)
        self.sharer, spoiler = self.random.sample(self.members(), 2)
        good, bad = mocks.file_server(self.files, spoil=False), mocks.file_server(self.files, spoil=True)
        time.sleep(3)  # A file that has just been written is not shared.
        code, _, errors = self.sharer.command("share", str(folder), "--once", "--base-url", good, f"--data={folder}.d")
        need(code == 0, "the folder was not shared: " + errors)
        for key in self.files:
            saved(spoiler.put(key, [f"{bad}/{key}"], renew=False))

    def get(self) -> None:
        """Fetches a file as a new light client, half of the time through a gateway."""
        n, key, began = next(self.numbers), self.random.choice(list(self.files)), time.time()
        via = [f"--via=http://{door.ip}:{GATEWAY}" for door in self.doors(n % 2)]
        out = Path(self.net.folder, f"got{n}")
        code, _, errors = self.net.light(self.link, f"getter{n}", "get", key, "-o", str(out), *via)
        file = ("right" if out.read_bytes() == self.files[key] else "wrong") if out.exists() else "none"
        self.note("got", owner=self.sharer.i, key=key, began=began, exit=code, file=file, detail=errors[-300:])
        out.unlink(missing_ok=True)


def fetch(host: str, port: int, path: str, source: str = "198.19.254.1") -> mocks.Reply:
    connection = http.client.HTTPConnection(host, port, timeout=75, source_address=(source, 0))
    try:
        connection.request("GET", path)
        response = connection.getresponse()
        return response.status, dict(response.getheaders()), response.read()
    except (OSError, http.client.HTTPException):
        return 0, {}, b""
    finally:
        connection.close()


def peers_in(reply: bytes) -> list[str]:
    """Returns the IPv4 peers in a tracker's compact reply."""
    size, _, rest = reply.partition(b"5:peers")[2].partition(b":")
    peers = [rest[at : at + 6] for at in range(0, int(size or 0), 6)]
    return [f"{socket.inet_ntoa(peer[:4])}:{int.from_bytes(peer[4:], 'big')}" for peer in peers]
