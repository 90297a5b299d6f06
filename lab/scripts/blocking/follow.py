"""A followed list of blocks holds at every door.

An owner that a moderator blocks must be gone from every follower's answers within two minutes, at every door, and
stay gone when the list's server stops and a follower restarts. It prints how long each door took.

--owners is the length of the list.
"""

import base64
import hashlib
import http.client
import json
import os
import re
import socket
import subprocess
import sys
import tempfile
import threading
import time
import urllib.error
import urllib.parse
import urllib.request


from harness import PROGRAM, option
from harness.script import isolate

isolate()

program, owners = PROGRAM, option("owners", 1)
work, processes = tempfile.TemporaryDirectory(), []
web = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def spawn(name, *args, **env):
    with open(f"{work.name}/{name}.log", "w") as log:
        processes.append(
            subprocess.Popen([program, *args], stdout=log, stderr=log, cwd=work.name, env=os.environ | env)
        )
    return processes[-1]


def until(test, seconds):
    began = time.time()
    while time.time() - began < seconds:
        if result := test():
            return result
        time.sleep(0.2)
    sys.exit(f"still waiting after {seconds} s")


def logged(name, pattern):
    return until(lambda: re.search(pattern, open(f"{work.name}/{name}.log").read()), 120)


def cli(api, *args):
    return subprocess.run([program, *args, "--api", api], check=True, stdout=subprocess.PIPE, text=True).stdout


def get(url, body=None):
    try:
        return web.open(urllib.request.Request(url, body, {"Accept": "application/json"}), timeout=20).read()
    except urllib.error.HTTPError as e:
        return e.read()


def start_follower():
    process = spawn(
        "follower",
        "node",
        "--data",
        "follower",
        "--network",
        link,
        "--listen",
        "127.0.0.1:0",
        "--api",
        "127.0.0.1:0",
        "--gateway",
        "127.0.0.1:0",
        "--gateway-rate",
        "0",
        "--public-tracker",
        "127.0.0.1:0",
        GOMAXPROCS="4",
    )
    return (
        process,
        logged("follower", r"msg=started.* api=(\S+)")[1],
        logged("follower", r"gateway is open.* url=(\S+)")[1].rstrip("/"),
        "http://" + logged("follower", r"public tracker.* listen=(\S+)")[1],
    )


def load(api):
    connection = http.client.HTTPConnection(api.removeprefix("http://"))
    while loading:
        connection.request("GET", "/v1/providers/" + sha256)
        connection.getresponse().read()


def watch(api):
    for line in web.open(f"{api}/v1/providers/{sha256}?watch=true"):
        watched[0] = line


def sockets(process):
    held = {os.path.realpath(f.path).split("[")[-1][:-1] for f in os.scandir(f"/proc/{process.pid}/fd")}
    return sum(line.split()[9] in held for line in open("/proc/net/udp"))


def doors(api, gateway, tracker):
    """Returns for each door whether it shows the nuisance, who is at port 6666, and the honest owner at 7777."""
    announce = "/announce?port=6881&left=1&peer_id=-XX0000-000000000000&compact=1&info_hash=" + urllib.parse.quote(
        bytes.fromhex(sha1)
    )
    cid = "b" + base64.b32encode(b"\x01\x55\x12\x20" + bytes.fromhex(sha256)).decode().lower().rstrip("=")
    texts = {
        "lookup": get(f"{api}/v1/providers/{sha256}"),
        "bulk": get(f"{api}/v1/lookups", json.dumps({"keys": [sha256]}).encode()),
        "router": get(f"{api}/routing/v1/providers/{cid}"),
        "watch": watched[0],
        "plain follower": get(f"{plain}/v1/providers/{sha256}"),
        "gateway": get(f"{gateway}/v1/providers/{sha256}"),
        "gateway's router": get(f"{gateway}/routing/v1/providers/{cid}"),
    }
    shown = {door: (b"/6666" in text, b"/7777" in text) for door, text in texts.items()}
    compact = lambda port: socket.inet_aton("127.0.0.1") + port.to_bytes(2, "big")
    for door, text in {"tracker": get(api + announce), "public tracker": get(tracker + announce)}.items():
        shown[door] = (compact(6666) in text, compact(7777) in text)
    return shown


sha256, sha1, watched, loading = hashlib.sha256(b"film").hexdigest(), hashlib.sha1(b"film").hexdigest(), [b""], True
try:
    spawn("devnet", "devnet", "--nodes", "10", "--dir", "net")
    logged("devnet", "Press Ctrl-C")
    nodes = json.load(open(f"{work.name}/net/nodes.json"))
    moderator, nuisance, honest, plain = nodes[1], nodes[2], nodes[3], nodes[4]["api"]
    link, name = cli(plain, "invite").strip(), moderator["peer"] + "/banned"
    for node, port in (nuisance, 6666), (honest, 7777):
        cli(node["api"], "provide", sha256, sha1, "--address", f"/ip4/127.0.0.1/tcp/{port}")
    if owners > 1:
        cli(moderator["api"], "block", *[os.urandom(32).hex() for _ in range(owners - 1)])
    server = spawn("list", "block", "--publish", "banned", "--listen", "127.0.0.1:0", "--api", moderator["api"])
    logged("list", "published")
    follower, *at = start_follower()
    for api in at[0], plain:
        began = time.time()
        print(cli(api, "block", "--follow", name).strip()[-60:], f"in {time.time() - began:.2f} s")
    for job in watch, load, load, load, load:
        threading.Thread(target=job, args=(at[0],), daemon=True).start()
    until(lambda: set(doors(*at).values()) == {(True, True)} or print(doors(*at)) or time.sleep(3), 90)
    until(lambda: sockets(follower) > 2, 60)
    time.sleep(10)

    cli(moderator["api"], "block", nuisance["peer"])
    began, gone = time.time(), {}
    while time.time() - began < 120 and len(gone) < len(shown := doors(*at)):
        gone = {door: gone.get(door, time.time() - began) for door, sees in shown.items() if sees == (False, True)}
        time.sleep(0.5)
    for door in shown:
        print(f"{door}: " + (f"gone after {gone[door]:.1f} s" if door in gone else f"FAIL: {shown[door]}"))
    print("the follower has", sockets(follower) - 2, "shards")
    loading, passed = False, len(gone) == len(shown)

    time.sleep(1)
    for process in server, follower:
        process.kill()
    os.kill(moderator["pid"], 15)
    follower, *at = start_follower()
    back = [door for door, sees in doors(*at).items() if sees[0]]
    print("after a restart without the moderator, it is back at", back or "no door")
    sys.exit(0 if passed and not back else 1)
finally:
    loading = False
    for process in processes:
        process.terminate()
        process.wait()
