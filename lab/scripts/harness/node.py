"""One node's process and its HTTP API."""

from __future__ import annotations

import http.client
import json
import re
import signal
import subprocess
import threading
import time
from pathlib import Path
from typing import TYPE_CHECKING, Any, Callable, Sequence

from .disks import Folder
from .tools import PROGRAM, Answer, Json, ip, need, wait

if TYPE_CHECKING:
    from .net import Net


class Node:
    def __init__(self, net: Net, i: int):
        self.net, self.i, self.ip, self.port = net, i, ip(i), 7500
        self.data = f"{net.folder}/{i}"
        self.disk: Folder = net.disk(self.data)
        self.program, self.processors = PROGRAM, 2
        self.flags: list[str] = []
        self.process: subprocess.Popen[bytes] | None = None
        self.peer, self.position = "", 0  # ready() learns these.

    def start(self, *flags: str, through: Sequence[Node] | None = None) -> Node:
        """Starts the node with the network's file, and the network's bootstrap peers or those given."""
        others = [n for n in (self.net.bootstrap if through is None else through) if n is not self]
        bootstrap = [word for n in others for contact in n.contacts() for word in ("--bootstrap", contact)]
        return self.launch("--network", self.net.file, *bootstrap, *self.net.flags, *self.flags, *flags)

    def launch(self, *flags: str) -> Node:
        words = [*self.prefix(), self.program, "node", "--data", self.data, "--mdns=false", "--port-mapping", "manual"]
        words += ["--listen", self.listen(), "--api", f"127.0.0.1:{10000 + self.i}", *flags]
        with open(self.data + ".log", "a") as log:
            env = self.net.environment(self.processors)
            self.process = subprocess.Popen(words, stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=env)
        return self

    def prefix(self) -> list[str]:
        """Returns the words that run a command on the node's machine."""
        return []

    def listen(self) -> str:
        return f"{self.ip}:{self.port}"

    def contacts(self) -> list[str]:
        return [f"{self.peer}@{self.ip}:{self.port}"]

    def ready(self, seconds: float = 90) -> Node:
        """Waits for the API, and learns who the node is."""
        wait(self.role, seconds, f"the API of node {self.i}", 0.05)
        fields = dict(re.findall(r"^(\w+) = '(\w+)'", Path(self.data, "identity.toml").read_text(), re.M))
        self.peer, self.position = fields["key"], int(fields["position"], 16)
        return self

    def log(self) -> str:
        return Path(self.data + ".log").read_text(errors="replace")

    def send(self, number: int) -> None:
        if self.process:
            self.process.send_signal(number)

    def pause(self) -> None:
        self.send(signal.SIGSTOP)

    def resume(self) -> None:
        self.send(signal.SIGCONT)

    def kill(self, number: int = signal.SIGKILL) -> None:
        self.disk.release()
        process, self.process = self.process, None
        if process:
            process.send_signal(number)
            process.wait()

    def stop(self) -> None:
        self.kill(signal.SIGTERM)

    def connection(self, timeout: float | None) -> http.client.HTTPConnection:
        return http.client.HTTPConnection("127.0.0.1", 10000 + self.i, timeout=timeout)

    def raw(self, method: str, path: str, body: Json | None = None, timeout: float = 75) -> tuple[int, bytes]:
        connection = self.connection(timeout)
        try:
            connection.request(method, path, None if body is None else json.dumps(body))
            response = connection.getresponse()
            return response.status, response.read()
        except (OSError, http.client.HTTPException) as e:
            return 0, json.dumps({"detail": repr(e)}).encode()
        finally:
            connection.close()

    def call(self, method: str, path: str, body: Json | None = None, timeout: float = 75) -> Answer:
        status, text = self.raw(method, path, body, timeout)
        try:
            return status, json.loads(text)
        except ValueError:
            return status, {"detail": text.decode(errors="replace")}

    def status(self) -> Json:
        code, document = self.call("GET", "/v1/status", timeout=5)
        return document if code == 200 else {}

    def role(self) -> str | None:
        return self.status().get("role")

    def cap(self, kilobytes: int) -> Answer:
        return self.call("PUT", "/v1/upload-cap", {"bytes": kilobytes * 1000})

    def put(self, key: str, addresses: list[str], ttl: int = 7200, renew: bool = True) -> Answer:
        return self.call("PUT", "/v1/providers/" + key, {"addresses": addresses, "ttl_seconds": ttl, "renew": renew})

    def withdraw(self, key: str) -> Answer:
        return self.call("DELETE", "/v1/providers/" + key)

    def find(self, key: str, query: str = "") -> Answer:
        return self.call("GET", f"/v1/providers/{key}?{query}")

    def batch(self, keys: list[str], **offer: Any) -> None:
        for some in thousands(keys):
            code, document = self.call("POST", "/v1/batch", dict(offer, keys=some))
            need(code == 202, f"a batch was refused: {document}")

    def progress(self, keys: list[str]) -> list[Json]:
        pages = [self.call("POST", "/v1/batch/progress", {"keys": some})[1] for some in thousands(keys)]
        return [publication for page in pages for publication in page.get("publications", [])]

    def saved(self, keys: list[str]) -> int:
        return sum(p["saved"] for p in self.progress(keys))

    def held(self) -> list[Json]:
        records, cursor = [], ""
        for _ in range(200):
            code, page = self.call("GET", "/v1/held?limit=1000&cursor=" + cursor)
            records += page.get("records", [])
            cursor = page.get("next", "")
            if code != 200 or not cursor:
                break
        return records

    def command(self, *words: str, timeout: float = 180) -> tuple[int, str, str]:
        line = [*self.prefix(), PROGRAM, *words, "--api", f"http://127.0.0.1:{10000 + self.i}"]
        done = subprocess.run(line, text=True, capture_output=True, timeout=timeout)
        return done.returncode, done.stdout, done.stderr


def thousands(keys: list[str]) -> list[list[str]]:
    """Splits keys into lists that one call takes."""
    return [keys[at : at + 1000] for at in range(0, len(keys), 1000)]


class Watch(threading.Thread):
    """Follows a path with watch=true. lines has each document with the time at which it came."""

    def __init__(self, node: Node, path: str, heard: Callable[[Json], None] = lambda line: None):
        super().__init__(daemon=True)
        self.node, self.path, self.heard, self.code = node, path, heard, 0
        self.lines: list[tuple[float, Json]] = []
        self.start()

    def run(self) -> None:
        connection = self.node.connection(None)
        try:
            connection.request("GET", self.path + ("&" if "?" in self.path else "?") + "watch=true")
            response = connection.getresponse()
            self.code = response.status
            if self.code == 200:
                for line in response:
                    self.lines.append((time.time(), json.loads(line)))
                    self.heard(self.lines[-1][1])
        except (OSError, ValueError, http.client.HTTPException):
            pass  # The node has gone.
        connection.close()

    def owners(self) -> set[str] | None:
        """Returns those on the last page, or None if there is none or lookups are failing."""
        page = self.lines[-1][1] if self.lines else {}
        return {r["owner"] for r in page["records"]} if "records" in page else None
