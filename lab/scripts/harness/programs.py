"""Real BitTorrent clients and Kubo on a member's machine. Their own ways of finding peers are all off."""

import base64
import hashlib
import json
import os
import subprocess
import urllib.parse
from pathlib import Path
from typing import Any

from .homes import Home, Homes, Inside
from .node import Node
from .tools import PROGRAM, ROOT, Json, need, wait

KUBO = str(ROOT / ".tools/ipfs")
PIECE = 1 << 15


class Machine:
    """Runs programs beside a node, in a folder that is also their home."""

    def __init__(self, node: Node):
        assert isinstance(node, Home)
        self.node, self.folder, self.api = node, Path(node.data + ".home"), f"http://127.0.0.1:{10000 + node.i}"
        self.tracker, self.files = self.api + "/announce", self.folder / "files"
        self.files.mkdir(parents=True)
        self.env = {**node.net.environment(), "HOME": str(self.folder), "IPFS_TELEMETRY": "off"}

    def start(self, *words: str) -> subprocess.Popen[bytes]:
        with open(f"{self.node.data}.{Path(words[0]).name}.log", "a") as log:
            line, nothing = [*self.node.prefix(), *words], subprocess.DEVNULL
            process = subprocess.Popen(line, stdin=nothing, stdout=log, stderr=log, cwd=self.folder, env=self.env)
        self.node.net.helpers.append(process)
        return process

    def run(self, *words: str, check: bool = True) -> str:
        line = [*self.node.prefix(), *words]
        done = subprocess.run(line, capture_output=True, text=True, cwd=self.folder, env=self.env, timeout=120)
        need(not check or done.returncode == 0, f"{' '.join(words)}: {done.stderr}")
        return done.stdout.strip()

    def write(self, name: str, text: str) -> str:
        path = self.folder / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(text)
        return str(path)

    def web(self, port: int, path: str, body: bytes | None = None, **headers: str) -> tuple[int, bytes, Json]:
        """Calls a server on the machine's loopback. The status is 0 if none answers."""
        connection = Inside("127.0.0.1", port, timeout=70)
        connection.pid = self.node.space.pid
        try:
            named = {name.replace("_", "-"): value for name, value in headers.items()}
            connection.request("GET" if body is None else "POST", path, body, named)
            response = connection.getresponse()
            return response.status, response.read(), dict(response.getheaders())
        except OSError:
            return 0, b"", {}
        finally:
            connection.close()


def found(net: Homes) -> tuple[Machine, Node]:
    """Starts ten members. Returns the last one's machine, and another member."""
    net.versions = lambda i: "4"
    nodes = net.grow(10)
    net.settle()
    return Machine(nodes[-1]), nodes[1]


def published(reader: Node, machine: Machine, key: str) -> bool:
    """Whether the reader finds the machine's record, in a lookup that settles."""
    for _ in range(5):
        code, answer = reader.find(key)
        if code in (200, 404):
            break
    need(code in (200, 404), f"a lookup does not settle: {answer}")
    return any(r["owner"] == machine.node.peer for r in answer.get("records") or [])


def bencode(value: Any) -> bytes:
    match value:
        case int():
            return b"i%de" % value
        case str():
            return bencode(value.encode())
        case list():
            return b"l" + b"".join(map(bencode, value)) + b"e"
        case bytes():
            return b"%d:%s" % (len(value), value)
    return b"d" + b"".join(bencode(k) + bencode(value[k]) for k in sorted(value)) + b"e"


class Torrent:
    """One file of one piece, with the machine's tracker. A seed's file is on the machine.

    A private one has another tracker, at which nobody listens."""

    def __init__(self, machine: Machine, name: str, seed: bool = True, hybrid: bool = False, private: bool = False):
        self.name, content = name, os.urandom(PIECE)
        info: Json = {"name": name, "piece length": PIECE, "length": PIECE, "pieces": hashlib.sha1(content).digest()}
        torrent: Json = {"info": info, "announce": machine.tracker}
        if private:
            info["private"], torrent["announce"] = 1, "http://127.0.0.1:9/private/announce"
        if hybrid:
            leaves = b"".join(hashlib.sha256(half).digest() for half in (content[: PIECE // 2], content[PIECE // 2 :]))
            file = {"length": PIECE, "pieces root": hashlib.sha256(leaves).digest()}
            info.update({"meta version": 2, "file tree": {name: {"": file}}})
            torrent["piece layers"] = {}
        self.hash, self.data = hashlib.sha1(bencode(info)).hexdigest(), bencode(torrent)
        self.magnet = f"magnet:?xt=urn:btih:{self.hash}&tr={machine.tracker}"
        self.file = str(machine.folder / (name + ".torrent"))
        Path(self.file).write_bytes(self.data)
        if seed:
            (machine.files / name).write_bytes(content)


def aria2(machine: Machine, what: str, port: int, *flags: str) -> subprocess.Popen[bytes]:
    off = "enable-dht", "enable-dht6", "enable-peer-exchange", "bt-enable-lpd", "show-console-readout"
    words = ["--no-conf", *[f"--{name}=false" for name in off], "--check-integrity", "--seed-ratio=0.0"]
    return machine.start("aria2c", *words, f"--listen-port={port}", f"--dir={machine.files}", *flags, what)


def rtorrent(machine: Machine, torrent: Torrent | None, port: int, *settings: str) -> subprocess.Popen[bytes]:
    lines = ["system.daemon.set = true", "dht.mode.set = disable", "protocol.pex.set = no", *settings]
    lines += [f"network.port_range.set = {port}-{port}", f"directory.default.set = {machine.files}"]
    lines += [f'schedule2 = load, 1, 0, "load.start={torrent.file}"\n' if torrent else ""]
    return machine.start("rtorrent", "-n", "-o", "import=" + machine.write(f"rtorrent{port}.rc", "\n".join(lines)))


class Transmission:
    def __init__(self, machine: Machine, settings: Json | None = None):
        self.machine, self.session = machine, ""
        off = {name + "-enabled": False for name in ("dht", "pex", "lpd", "port-forwarding", "utp", "download-queue")}
        chosen = {**off, "peer-port": 51413, "rpc-bind-address": "127.0.0.1", **(settings or {})}
        machine.write("transmission/settings.json", json.dumps(chosen))
        words = "--foreground", "--config-dir", "transmission", "--download-dir", str(machine.files)
        self.process = machine.start("transmission-daemon", *words)
        wait(lambda: self.call("session-get"), 60, "Transmission")

    def call(self, method: str, **arguments: object) -> bool:
        body = json.dumps({"method": method, "arguments": arguments}).encode()
        status, _, headers = self.machine.web(9091, "/transmission/rpc", body, X_Transmission_Session_Id=self.session)
        if status == 409:
            self.session = headers["X-Transmission-Session-Id"]
            return self.call(method, **arguments)
        return status == 200

    def add(self, torrent: Torrent) -> None:
        need(self.call("torrent-add", metainfo=base64.b64encode(torrent.data).decode()), "Transmission took no torrent")


QBITTORRENT = r"""[LegalNotice]
Accepted=true
[Network]
PortForwardingEnabled=false
[Preferences]
Connection\ResolvePeerCountries=false
WebUI\Address=127.0.0.1
WebUI\UseUPnP=false
WebUI\LocalHostAuth=false
[BitTorrent]
Session\DHTEnabled=false
Session\PeXEnabled=false
Session\LSDEnabled=false
Session\QueueingSystemEnabled=false
Session\Port=6881
"""


class QBittorrent:
    def __init__(self, machine: Machine, *settings: str):
        self.machine = machine
        session = "".join(f"Session\\{line}\n" for line in (f"DefaultSavePath={machine.files}", *settings))
        machine.write(".config/qBittorrent/qBittorrent.conf", QBITTORRENT + session)
        self.process = machine.start("qbittorrent-nox")
        wait(lambda: self.call("app/version"), 60, "qBittorrent")

    def call(self, method: str, **form: str) -> bool:
        body, kind = urllib.parse.urlencode(form).encode(), "application/x-www-form-urlencoded"
        return self.machine.web(8080, "/api/v2/" + method, body, Content_Type=kind)[0] == 200

    def add(self, torrent: Torrent, seed: bool = True) -> None:
        part = b"--cut\r\nContent-Disposition: form-data; name=%s\r\n\r\n%s\r\n"
        body = part % (b'"skip_checking"', b"true" if seed else b"false")
        body += part % (b'"torrents"; filename="a.torrent"\r\nContent-Type: application/x-bittorrent', torrent.data)
        kind = "multipart/form-data; boundary=cut"
        status = self.machine.web(8080, "/api/v2/torrents/add", body + b"--cut--\r\n", Content_Type=kind)[0]
        need(status == 200, "qBittorrent took no torrent")


class Kubo:
    """Has the settings that "attach kubo" gives it, and so no bootstrap peers."""

    def __init__(self, machine: Machine):
        need(os.path.exists(KUBO), "run: make .tools/ipfs")
        self.machine = machine
        machine.run(PROGRAM, "attach", "kubo", "--ipfs", KUBO, "--api", machine.api)
        self.id = self.run("id", "--format", "<id>")
        machine.start(KUBO, "daemon")
        wait(lambda: "Daemon is ready" in Path(machine.node.data + ".ipfs.log").read_text(), 60, "Kubo")

    def run(self, *words: str, check: bool = True) -> str:
        return self.machine.run(KUBO, *words, check=check)
