"""No input costs much time or memory.

Gives every route and command of a devnet's node its worst inputs, at the limit and at ten times that.

It prints those that take over a second of processor time, 100 MiB or a reply of 1 MiB, and exits with 1 if any
does. Every address that it names is its own mock's.
"""

import base64
import hashlib
import http.client
import http.server
import json
import os
import pathlib
import resource
import subprocess
import sys
import tempfile
import threading
import time

from cryptography.hazmat.primitives import serialization as ser
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from harness import PROGRAM
from harness.script import isolate

isolate()

BIN, K, KEY = PROGRAM, 1 << 10, "c12fe1c06bba254a9dc9f519b335aa7c1367a88a"
CID = "QmdfTbBqBPQ7VNxZEYEj14VmRuZBkqFbiwReogJgS1zR1n"
http.server.BaseHTTPRequestHandler.log_message = lambda *_: None
mock = http.server.ThreadingHTTPServer(("127.0.0.1", 0), http.server.BaseHTTPRequestHandler)
mock.handle_error = lambda *_: None
threading.Thread(target=mock.serve_forever, daemon=True).start()
PORT = mock.server_port
secret = Ed25519PrivateKey.generate()
PEER = "b" + base64.b32encode(
    b"\1\x72\0\x24\x08\1\x12\x20" + secret.public_key().public_bytes(ser.Encoding.Raw, ser.PublicFormat.Raw)
).decode().lower().rstrip("=")
# In a pattern, what stands between « and » is repeated, with § for a counter.
WORDS = [
    "z«2»",
    "Qm«2»",
    "k«2»",
    "12D3«2»",
    "«a»",
    "«1»",
    "9«1»",
    "/ipfs/z«2»",
    "/p2p/Qm«2»",
    "/certhash/z«2»",
    "«/tls»",
    "magnet:?«&»",
    "«%41»",
]
ADDRESS = f"/ip4/127.0.0.1/tcp/{PORT}/sni/a§.invalid"


def fill(pattern, size):
    head, rest = pattern.split("«")
    unit, tail = rest.split("»")
    count = (size - len(head) - len(tail)) // len(unit.replace("§", "000000"))
    return head + ("".join(unit.replace("§", f"{i:06}") for i in range(count)) if "§" in unit else unit * count) + tail


def signed(payload):
    signature = "m" + base64.b64encode(secret.sign(hashlib.sha256(payload.encode()).digest())).decode().rstrip("=")
    return '{"Schema":"bitswap","Signature":"%s","Payload":%s}' % (signature, payload)


def requests():
    """Yields a method, a path, a body, and the limit of the one that has a pattern."""
    for word in WORDS:
        for route in [
            "GET /v1/providers/",
            "PUT /v1/providers/",
            "DELETE /v1/providers/",
            "GET /v1/peers/",
            "GET /v1/pointers/",
            "DELETE /v1/pointers/",
            "PUT /v1/blocked/",
            "GET /routing/v1/providers/",
            "GET /routing/v1/peers/",
            "GET /routing/v1/ipns/",
            "PUT /routing/v1/ipns/",
            f"GET /v1/providers/{KEY}?cursor=",
            f"GET /v1/providers/{KEY}?limit=",
            "GET /v1/library?cursor=",
            "GET /v1/library?search=",
            "GET /v1/published?cursor=",
            "GET /v1/held?cursor=",
            f"GET /announce?port={PORT}&info_hash=",
            "GET /scrape?info_hash=",
            "GET /",
        ]:
            yield *(route + word).split(" "), "", 16 * K
    for query in [
        "/scrape?«info_hash=aaaaaaaaaaaaaa§&»",
        f"/announce?port={PORT}&«info_hash=aaaaaaaaaaaaaa§&»",
        "/announce?«&»",
        "/v1/status?«a§=&»",
        f"/announce?port={PORT}&info_hash={'a' * 20}&numwant=«9»",
        f"/announce?port={PORT}&info_hash={'b' * 20}&peer_id=«9»",
    ]:
        yield "GET", query, "", 16 * K
    kubo = f'{{"api":"127.0.0.1:{PORT}",'
    attach = f'{{"client":"transmission","url":"http://127.0.0.1:{PORT}/'
    fields = [
        (f"PUT /v1/providers/{KEY}", '{"addresses":[@]}'),
        ("POST /v1/batch", '{"keys":[@]}'),
        ("POST /v1/batch", '{"keys":["%s"],"addresses":[@]}' % KEY),
        ("POST /v1/batch/progress", '{"keys":[@]}'),
        ("POST /v1/lookups", '{"keys":[@]}'),
        ("POST /v1/names", '{"names":{@:"a"}}'),
        ("POST /v1/names", '{"names":{"%s":@}}' % KEY),
        ("PUT /v1/pointers/p", '{"value":@}'),
        ("PUT /v1/upload-cap", "{@:1}"),
        ("POST /v1/release", '{"keys":[@]}'),
        ("POST /v1/release", '{"from":[@]}'),
        ("POST /v1/programs", '{"program":@}'),
        ("POST /v1/programs", '{"program":"a","addresses":[@]}'),
        ("PUT /v1/kubo", kubo + '"id":@}'),
        ("PUT /v1/kubo", kubo + '"id":"%s","relays":[@]}' % PEER),
        ("POST /v1/attach", attach + '","user":@}'),
    ]
    values = [f'"{word}"' for word in WORDS] + [
        '«"",»""',
        "«[»",
        '«{"a":»',
        "«1»",
        f'«"{ADDRESS}",»"/tls"',
        "«null,»null",
    ]
    for value in values:
        for route, body in fields:
            yield *route.split(" "), body.replace("@", value), 16 * K * K if "lookups" in route else 512 * K
        for payload in [
            '{"ID":@}',
            '{"ID":"%s","Keys":[@]}' % PEER,
            '{"ID":"%s","Keys":["%s"],"Addrs":[@]}' % (PEER, CID),
        ]:
            yield "SIGNED", "/routing/v1/providers", payload.replace("@", value), 256 * K
        unsigned = '{"Providers":[{"Schema":"bitswap","Payload":{"ID":"%s"},"Signature":%s}]}'
        yield "PUT", "/routing/v1/providers", unsigned % (
            PEER,
            value,
        ), 256 * K
    yield "SIGNED", "/routing/v1/providers", '{"ID":"%s","Keys":[%s],"Addrs":[«"%s",»"/tls"]}' % (
        PEER,
        ",".join([f'"{CID}"'] * 100),
        ADDRESS,
    ), 256 * K
    yield "PUT", "/routing/v1/providers", '{"Providers":[«{},»{}]}', 256 * K
    for body in ["«\n\0»", "J\xff\x4f«\x81»", "«\x0b»"]:
        yield "PUT", "/routing/v1/ipns/" + PEER, body, 10 * K


LISTS = WORDS + [
    "«,»",
    "« »",
    '«"»',
    '«"a" b,»',
    "«a »",
    "«;»",
    "«\t»",
    "«# »",
    "«[»",
    '["a",«[»',
    '«{"a":»',
    '{«"a§":1,»"b":1}',
    "«\n»",
    "«hash,»\n" + KEY,
    "«a,»private,hash" + ("\nx," + KEY[1:]) * 1000,
    'hash,name\n«"a\n»',
    "«/ipfs»",
    "magnet:?«xt=urn:btih:a&»",
    "SHA256 («) = »",
    "«('»",
    "http://a/«ipfs/»",
    "«'»a",
    "«<»a",
]
TORRENTS = [
    "d4:info«l»",
    "d4:infod«1:a0:»ee",
    "d4:infod5:filesl«de»eee",
    "d4:infoi«1»ee",
    "d«9»:",
    "d4:infod9:file tree«d1:a»",
]
SETTINGS = [
    "a = «[»",
    "a = «{a=»",
    "«a.»a = 1",
    "«[a§]\n»",
    "«a§ = 1\n»",
    'name = "«a»"',
    "[«a.»a]",
    'bootstrap = [«"a",»"a"]',
    "«[[a]]\n»",
]


def main(folder):
    costly, tried = [], 0

    def judge(what, size, cpu, memory, reply, outcome):
        nonlocal tried
        tried += 1
        if cpu > 1 + size / (8 * K * K) or memory > 100 or reply > K * K + size or outcome in ("hung", "panic"):
            costly.append(what)
            print(
                f"{what[:60]!r}…{what[-70:]!r} {size}: {cpu:.1f} s, {memory:.0f} MiB, {reply} bytes, {outcome}",
                flush=True,
            )

    node = json.loads((folder / "nodes.json").read_text())
    node = (node["nodes"] if isinstance(node, dict) else node)[1]
    proc, api = pathlib.Path(f"/proc/{node['pid']}"), node["api"].removeprefix("http://")
    cpu = lambda: sum(map(int, (proc / "stat").read_text().split()[13:15])) / 100
    memory = lambda name: int((proc / "status").read_text().split(name + ":")[1].split()[0]) / K
    for method, path, body, limit in requests() if "--commands" not in sys.argv else []:
        for size in (limit - 400, 10 * limit):
            target, text = (fill(path, size), "") if "«" in path else (path, fill(body, size))
            if method == "SIGNED":
                text = '{"Providers":[%s]}' % signed(text)
            (proc / "clear_refs").write_text("5")
            began, had, reply = cpu(), memory("VmRSS"), b""
            connection = http.client.HTTPConnection(api, timeout=40)
            kind = "application/vnd.ipfs.ipns-record" if "ipns" in path else "application/json"
            try:
                connection.request(
                    method.replace("SIGNED", "PUT"),
                    target,
                    text.encode("latin-1"),
                    {"Content-Type": kind, "Accept": kind},
                )
                response = connection.getresponse()
                outcome, reply = response.status, response.read()
                assert outcome != 405, (method, path)
            except TimeoutError:
                outcome = "hung"
            except ConnectionError:
                outcome = "refused" if size > limit else "panic"
            connection.close()
            judge(f"{method} {path} {body}", size, cpu() - began, memory("VmHWM") - had, len(reply), outcome)
    commands = [
        (["find", "-", "--api", api], "list", LISTS),
        (["find", "@", "--api", api], "a.torrent", TORRENTS),
        (["network", "raise", "@"], "a.toml", SETTINGS),
    ]
    for arguments, name, patterns in commands if "--routes" not in sys.argv else []:
        for pattern in patterns:
            for size in (K * K - 400, 10 * K * K):
                (folder / name).write_text(fill(pattern, size))
                command = [
                    "/usr/bin/time",
                    "-qo",
                    folder / "usage",
                    "-f",
                    "%U %S %M",
                    "timeout",
                    "30",
                    BIN,
                    *[folder / name if a == "@" else a for a in arguments],
                ]
                cap = lambda: resource.setrlimit(resource.RLIMIT_DATA, (2 << 30, 2 << 30))
                done = subprocess.run(command, stdin=open(folder / name), capture_output=True, preexec_fn=cap)
                user, system, peak = map(float, (folder / "usage").read_text().split())
                outcome = (
                    "hung" if done.returncode == 124 else "panic" if b"goroutine " in done.stderr else done.returncode
                )
                judge(f"{name} {pattern}", size, user + system, peak / K, len(done.stdout + done.stderr), outcome)
    print(f"{len(costly)} of {tried} inputs cost too much")
    return bool(costly)


with tempfile.TemporaryDirectory() as name:
    devnet = subprocess.Popen(
        [BIN, "devnet", "--nodes", "9", "--dir", name], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    )
    try:
        while not os.path.exists(name + "/nodes.json"):
            time.sleep(1)
        time.sleep(15)
        sys.exit(main(pathlib.Path(name)))
    finally:
        devnet.terminate()
        devnet.wait()
