"""Providers with other bytes neither erase a part that was fetched earlier, nor keep a good provider from delivering.

In "page" a dead link answers with a web page and the status 200. In "crowd" three providers have such links, four each,
and are quicker than the good one. In "pause" the command is stopped for 25 s, as by Ctrl-Z, beside one good provider.
--control has those links answer with 404, and leaves out the pause.
"""

import hashlib
import os
import signal
import subprocess
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from harness import PROGRAM, each, need, run, saved, say
from harness.tools import background

PIECE, PIECES, HOST = 100_000, 100, "198.19.240.1"
FILES = {path: os.urandom(PIECE * PIECES) for path in ("/page", "/crowd", "/pause")}


class Server(ThreadingHTTPServer):
    control, request_queue_size = False, 100

    def server_bind(self):
        self.socket.bind(self.server_address)  # The usual one also asks a name server.

    def handle_error(self, *_):
        pass  # The reader has hung up.


class Handler(BaseHTTPRequestHandler):
    def do_GET(self):
        file = FILES.get(self.path)
        if not file:
            time.sleep(2 if self.path.startswith("/late") else 0)
            self.send_response(404 if self.server.control else 200)
            self.send_header("Content-Length", "17")
            self.end_headers()
            self.wfile.write(b"<p>Page not found")
            return
        start = int(self.headers.get("Range", "bytes=0-")[6:-1])
        self.send_response(206)
        self.send_header("Content-Range", f"bytes {start}-{len(file) - 1}/{len(file)}")
        self.send_header("Content-Length", str(len(file) - start))
        self.end_headers()
        for at in range(start, len(file) // 2 if self.path == "/page" else len(file), PIECE):
            self.wfile.write(file[at : at + PIECE])
            time.sleep(0 if self.path == "/page" else 0.3)

    def log_message(self, *_):
        pass


def main(net, control):
    server = Server((HOST, 8080), Handler)
    server.control = control
    background(server.serve_forever)
    nodes = net.grow(12)
    net.settle()

    def offer(node, story, *paths):
        key = hashlib.sha256(FILES[story]).hexdigest()
        saved(node.put(key, [f"http://{HOST}:8080{path}" for path in paths]))
        return key

    def page():
        key, folder = offer(nodes[1], "/page", "/page"), Path(net.folder, "page")

        def kept():
            need(nodes[0].command("get", key, "-o", f"{folder}/file")[0] == 3, "half of a file did not fail")
            return sum(part.stat().st_size for part in folder.iterdir())

        before = kept()
        need(before > 0, "nothing was fetched")
        saved(nodes[1].withdraw(key))
        offer(nodes[2], "/page", "/parked")
        after = kept()
        return after < before and f"a web page has left {after} of the {before} bytes that had been fetched"

    def crowd():
        key = offer(nodes[3], "/crowd", "/crowd")
        for node in nodes[4:7]:
            offer(node, "/crowd", *[f"/late{node.i}-{i}" for i in range(4)])
        code, _, errors = nodes[0].command("get", key, "-o", net.folder + "/crowd", timeout=400)
        say(errors[-400:])
        return code and f"get exited with {code} beside a good provider"

    def pause():
        words = [PROGRAM, "get", offer(nodes[7], "/pause", "/pause"), "--api=http://127.0.0.1:10000"]
        gets = [subprocess.Popen([*words, f"--output={net.folder}/pause{i}"]) for i in range(40)]
        net.helpers += gets
        for number, wait in () if control else ((signal.SIGSTOP, 4), (signal.SIGCONT, 25)):
            time.sleep(wait)
            for get in gets:
                get.send_signal(number)
        failed = sum(get.wait() != 0 for get in gets)
        return failed and f"{failed} of {len(gets)} downloads failed after a pause"

    return "; ".join(filter(None, each(lambda story: story(), [page, crowd, pause])))


run(main)
