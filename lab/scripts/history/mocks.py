"""Web servers within the history's namespace that stand for strangers' own."""

import itertools
import json
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Callable

from harness.tools import background

Reply = tuple[int, dict[str, str], bytes]  # The status, or 0 if no answer came, the headers and the body
HOSTS = (f"198.19.{i}.1" for i in itertools.count(240))


def serve(answer: Callable[[str], Reply]) -> str:
    """Answers each GET by its path, and returns the server's URL."""

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            code, headers, body = answer(self.path)
            self.send_response(code or 503)
            for name in headers.keys() & {"Content-Type", "Lanternway-Network"}:
                self.send_header(name, headers[name])
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        def log_message(self, *_: object, **__: object) -> None:
            pass

    class Server(ThreadingHTTPServer):
        def server_bind(self) -> None:
            self.socket.bind(self.server_address)  # The usual one also asks a name server.

        def handle_error(self, *_: object) -> None:
            pass  # A client has hung up, or no gateway is running.

    host = next(HOSTS)
    background(Server((host, 8080), Handler).serve_forever)
    return f"http://{host}:8080"


def false_gateway(honest: Callable[[str], Reply]) -> str:
    """Repeats for ever the first answer with records that it got to a question. Every third time it says "none"."""
    first: dict[str, Reply] = {}
    turns = itertools.count()

    def answer(path: str) -> Reply:
        code, headers, body = first.get(path) or honest(path)
        if code == 200:
            first[path] = code, headers, body
        if next(turns) % 3 == 0:
            return 200 if "?" in path else 404, headers, json.dumps({"settled": True, "records": []}).encode()
        return code, headers, body

    return serve(answer)


def file_server(files: dict[str, bytes], spoil: bool) -> str:
    """Serves files by their names, and if it spoils them, each with another last byte."""

    def answer(path: str) -> Reply:
        content = files[path[1:]]
        return 200, {}, content[:-1] + bytes([content[-1] ^ spoil])

    return serve(answer)
