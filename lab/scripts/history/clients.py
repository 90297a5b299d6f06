"""The calls that a history's clients make.

Every word of an owner's has a number of its own in its address or value, so an answer shows which call it came from.
A key is 64 hex digits, "peer/PEER" or "pointer/PEER/LABEL".
"""

import http.client
import itertools
import json
import threading
import time
from argparse import Namespace

import harness
from harness import Net, Node, Watch
from harness.node import thousands
from harness.tools import Json

from .stage import Stage

LONG_ADDRESSES = [f"/dns/{'.'.join(['x' * 55] * 3)}.test/tcp/{port}" for port in range(3)]


def path_of(key: str) -> str:
    kind, _, rest = key.partition("/")
    return f"/v1/{kind}s/{rest}" if rest else "/v1/providers/" + key


def page_of(code: int, answer: Json, began: float) -> Json:
    """Returns an answer of any kind of lookup in one form."""
    return {
        "began": began,
        "ended": time.time(),
        "code": answer.get("status", code),
        "records": [answer] if "value" in answer else answer.get("records") or [],
        "next": answer.get("next", ""),
        "early": [],
        "detail": answer.get("detail"),
        "unconfirmed": answer.get("unconfirmed") or [],
        "reason": answer.get("reason", ""),
    }


class Clients(Stage):
    def __init__(self, net: Net, options: Namespace):
        super().__init__(net, options)
        self.keys = [harness.key(i) for i in range(options.keys)]
        self.big = [harness.key(f"big{i}") for i in range(3)]  # These have many owners.
        self.ranked = self.random.sample(self.keys, len(self.keys))
        self.weights = list(itertools.accumulate(1 / (i + 1) for i in range(len(self.keys))))
        self.libraries: dict[Node, list[str]] = {}
        self.pointers: list[tuple[Node, str]] = []
        self.writing: set[tuple[Node, str]] = set()
        self.lights = [f"light{i}" for i in range(4)]  # The folders of light clients that are idle

    def word(self, key: str, first: bool, ttls: list[int]) -> tuple[int, Json | None]:
        """Returns the number of an owner's next word, and what it asks for, or None for a withdrawal."""
        draw, n = self.random.random(), next(self.numbers)
        if draw > 0.8 and not first:
            return n, None
        ask: Json = {"ttl_seconds": self.random.choice(ttls), "renew": first or draw < 0.65}
        if "/" in key:
            return n, dict(ask, value=f"v{n}.invalid" + " é" * self.random.choice([0, 0, 240]))
        long = key == self.big[1] or n % 11 == 0
        return n, dict(ask, addresses=[harness.address(n)] + (LONG_ADDRESSES if long else []))

    def write(self, node: Node, key: str, first: bool = False, overlap: bool = False) -> None:
        """A fifth of the words go by a batch, and a seventh of the others have another call overlap them."""
        with self.lock:
            if node not in self.usable or ((node, key) in self.writing and not overlap):
                return
            self.writing.add((node, key))
        n, ask = self.word(key, first, [7200] if first and key in self.big else self.options.ttls)
        if n % 5 == 0 and "/" not in key and not overlap:
            self.batch(node, [key], n, ask, 60)
        elif n % 7 == 0 and not first and not overlap:
            second = threading.Timer(self.random.uniform(0, 0.1), self.write, [node, key, False, True])
            second.start()
            self.put(node, key, n, ask)
            second.join()
        else:
            self.put(node, key, n, ask)
        if not overlap:
            self.writing.discard((node, key))

    def put(self, node: Node, key: str, n: int, ask: Json | None) -> None:
        path = "/v1/pointers/" + key.split("/", 2)[2] if "/" in key else path_of(key)
        self.note("begin", node=node.i, n=n, keys=[key], ask=ask)
        code, answer = node.call("PUT" if ask else "DELETE", path, ask)
        self.note("wrote", node=node.i, n=n, code=code, answer=answer)

    def batch(self, node: Node, keys: list[str], n: int, ask: Json | None, seconds: int) -> None:
        """Sends a list, and follows its progress for so long."""
        self.note("begin", node=node.i, n=n, keys=keys, ask=ask, batch=True)
        end, process, body = time.time() + seconds, node.process, ask or {"withdraw": True}
        refusals = {node.call("POST", "/v1/batch", dict(body, keys=some))[0] for some in thousands(keys)} - {202}
        self.note("wrote", node=node.i, n=n, code=min(refusals, default=202), answer={})
        while not refusals and keys and time.time() < end and not self.over:
            time.sleep(0.5 if len(keys) < 50 else 2)
            done = {p["key"] for p in node.progress(keys) if p["saved"]}
            if node.process is not process:
                break
            if done:
                self.note("progress", node=node.i, n=n, keys=sorted(done))
            keys = [k for k in keys if k not in done]

    def shelve(self, owner: Node | None = None, first: bool = False) -> None:
        """Publishes a library, or changes or withdraws a tenth of one."""
        node = owner or self.random.choice(list(self.libraries))
        with self.lock:
            idle = [k for k in self.libraries[node] if (node, k) not in self.writing and node in self.usable]
            keys = [k for k in idle if first or self.random.random() < 0.1]
            self.writing.update((node, k) for k in keys)
        if keys:
            n, ask = self.word("", first, [self.options.shelf_ttl] + ([] if first else [240]))
            self.batch(node, keys, n, ask, 120)
            self.writing.difference_update((node, k) for k in keys)

    def some_key(self) -> str:
        r, draw = self.random, self.random.random()
        if draw < 0.06:
            return "peer/" + r.choice([n for n in self.net.nodes if n.peer]).peer
        if draw < 0.16:
            return r.choice(self.big)
        if draw < 0.22:
            return harness.key(f"absent{r.random():f}")
        if draw < 0.34:
            return r.choice(self.pointers)[1]
        if draw < 0.56 and self.libraries:
            return r.choice(r.choice(list(self.libraries.values())))
        return r.choice(self.keys) if draw < 0.8 else r.choices(self.ranked, cum_weights=self.weights)[0]

    def reader(self) -> Node:
        return self.random.choice(list(self.usable) or self.net.nodes)

    def note_page(self, how: str, node: int | str, key: str, page: Json, online: bool = False, **more: object) -> None:
        self.note("read", how=how, node=node, key=key, pages=[page], limit=20, online=online, **more)

    def read(self, node: Node | None = None, key: str = "") -> None:
        """Looks up the key given with no options, or any key with any."""
        if not self.usable:
            return
        r, plain = self.random, bool(key)
        node, key = node or self.reader(), key or self.some_key()
        plain = plain or key.startswith("pointer")
        limit, online, early, browse = 20, False, False, False
        if not plain:
            limit, online, early = r.choice([20, 20, 20, 20, 1, 3, 7, 100]), r.random() < 0.15, r.random() < 0.1
            browse = r.random() < 0.4 and limit > 1
        query, cursor, pages = f"?limit={limit}&online={online}&early={early}".lower(), "", []
        while True:
            began = time.time()
            code, text = node.raw("GET", path_of(key) + ("" if plain else f"{query}&cursor={cursor}"))
            lines = [json.loads(line) for line in (text.splitlines() if early and code == 200 else [text])]
            pages.append(dict(page_of(code, lines[-1], began), early=lines[:-1]))
            cursor = pages[-1]["next"]
            if not browse or not cursor or len(pages) == 40 or self.over:
                break
        how = "walk" if len(pages) > 1 else "single"
        self.note("read", how=how, node=node.i, key=key, limit=limit, online=online, pages=pages)

    def crowd(self) -> None:
        """Reads the hot key with explain=true, which makes no spot check, so caches answer. A quarter are judged."""
        node, key, began = self.reader(), self.big[self.options.hot_key], time.time()
        code, answer = node.find(key, "explain=true")
        if self.random.random() < 0.25:
            self.note_page("single", node.i, key, page_of(code, answer, began), crowd=True)

    def bulk(self, node: Node | None = None, keys: list[str] | None = None) -> None:
        node, keys = node or self.reader(), keys or [k for k in (self.some_key() for _ in range(30)) if "/" not in k]
        began, online, indexes, whole = time.time(), self.random.random() < 0.15, [], False
        connection = node.connection(120)
        try:
            connection.request("POST", f"/v1/lookups?online={online}".lower(), json.dumps({"keys": keys}))
            response = connection.getresponse()
            if response.status == 200:
                for a in map(json.loads, response):
                    indexes.append(a["index"] if a["key"] == keys[a["index"]] else -1)
                    self.note_page("bulk", node.i, a["key"], page_of(0, a, began), online=online)
                whole = True
        except (OSError, ValueError, http.client.HTTPException):
            pass  # The judge knows whether the node had gone.
        connection.close()
        self.note("bulk", node=node.i, began=began, keys=len(keys), indexes=indexes, whole=whole)

    def light(self) -> None:
        with self.lock:
            if not self.lights:
                return
            folder = self.lights.pop(0)
        key, began = self.some_key(), time.time()
        page, code = self.command(folder, key, began)
        self.note_page("light", folder, key, page, exit=code)
        self.lights.append(folder)

    def command(self, folder: str, key: str, began: float, *flags: str) -> tuple[Json, int]:
        """Looks up a key with no node, and returns the page and the exit code."""
        kind, _, rest = key.partition("/")
        words = {"peer": ["peer", rest], "pointer": ["pointer", "get", rest]}.get(kind, ["find", key])
        code, documents, errors = self.net.light(self.link, folder, *words, *flags)
        answer = (documents or [{"detail": errors}])[-1]
        return page_of({0: 200, 1: 404, 3: 504}.get(code, -code), answer, began), code

    def watch(self, node: Node, key: str) -> None:
        """Keeps a watch open, through its node's restarts."""

        def heard(line: Json) -> None:
            self.note_page("watch", node.i, key, page_of(200, line, max(began, time.time() - 11)), watch=n)

        while not self.over:
            if node in self.usable:
                n, began = next(self.numbers), time.time()
                stream = Watch(node, path_of(key), heard)
                stream.join()
                self.note("unwatched", watch=n, node=node.i, key=key, began=began, code=stream.code)
            time.sleep(3)

    def listing(self, node: Node) -> None:
        began, keys, cursor = time.time(), [], ""
        for _ in range(100):
            code, page = node.call("GET", "/v1/library?limit=1000&cursor=" + cursor)
            if code != 200:
                return
            keys += [p["key"] for p in page["publications"]]
            cursor = page.get("next", "")
            if not cursor:
                self.note("library", node=node.i, began=began, keys=keys)
                return
