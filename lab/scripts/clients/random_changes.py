"""A minute after random changes and faults, what others find is exactly what a real client or Kubo runs.

Each torrent gets its own series of adding, pausing, resuming and removing, while the node is paused, killed and
restarted. --client=NAME plays one of qbittorrent, transmission, aria2, rtorrent and kubo, and otherwise all take turns.
--seed and --torrents set the rest. --control leaves out the faults.

The node cannot ask about a torrent that was started while it was off, nor tell whether Transmission has paused one.
aria2 is slow to answer. Those must be right within six minutes more. journal/reviews.md has the reasons.
"""

import base64
import json
import random
import socket
import threading
import time
import xmlrpc.client

from harness import PROGRAM, each, need, option, run, say, sleep_until, wait
from harness.homes import Homes
from harness.programs import Kubo, Machine, QBittorrent, Torrent, Transmission, aria2, published, rtorrent
from harness.tools import holds

PLAY = 70  # The changes go on for this many seconds.
LAG = 3  # A client announces a change within this many.
RETRY = 360  # After two failures, Transmission stays away for up to so many.
FOLLOWS = {
    "add": ["pause", "pause", "remove"],
    "resume": ["pause", "pause", "remove"],
    "pause": ["resume", "resume", "resume", "remove"],
    "remove": ["add"],
}


class WithQBittorrent:
    def __init__(self, machine):
        machine.tracker = "http://0.0.0.0:7500/announce"
        self.machine, self.client = machine, QBittorrent(machine, *filter(None, [option("setting", "")]))

    def do(self, action, t):
        if action == "add":
            return self.client.add(t, seed=(self.machine.files / t.name).exists())
        self.client.call("torrents/" + action.replace("remove", "delete"), hashes=t.hash, deleteFiles="false")

    def running(self):
        torrents = json.loads(self.machine.web(8080, "/api/v2/torrents/info")[1])
        return {t["hash"] for t in torrents if not t["state"].startswith(("paused", "stopped", "checking"))}


class WithTransmission:
    def __init__(self, machine):
        self.client = Transmission(machine)

    def do(self, action, t):
        if action == "add":
            return self.client.add(t)
        self.client.call("torrent-" + {"pause": "stop", "resume": "start"}.get(action, action), ids=[t.hash])

    def running(self):
        body = json.dumps({"method": "torrent-get", "arguments": {"fields": ["hashString", "status"]}}).encode()
        reply = self.client.machine.web(9091, "/transmission/rpc", body, X_Transmission_Session_Id=self.client.session)
        return {t["hashString"] for t in json.loads(reply[1])["arguments"]["torrents"] if t["status"]}


class WithAria2:
    def __init__(self, machine):
        self.machine, self.ids = machine, {}
        aria2(machine, "--enable-rpc", 6882, "--max-concurrent-downloads=10000", "--rpc-save-upload-metadata=false")
        wait(lambda: self.call("getVersion"), 60, "aria2")

    def call(self, method, *params):
        body = json.dumps({"jsonrpc": "2.0", "id": 1, "method": "aria2." + method, "params": params}).encode()
        return json.loads(self.machine.web(6800, "/jsonrpc", body)[1] or "{}").get("result")

    def do(self, action, t):
        if action == "add":
            self.ids[t] = self.call("addTorrent", base64.b64encode(t.data).decode()) or self.ids[t]
        else:
            self.call(action.replace("resume", "unpause"), self.ids[t])

    def running(self):
        return {t["infoHash"] for t in self.call("tellActive", ["infoHash"])}


class WithRtorrent:
    def __init__(self, machine):
        self.socket = str(machine.folder / "rtorrent.socket")
        rtorrent(machine, None, 6900, f"network.scgi.open_local = {self.socket}")
        wait(lambda: self.call("system.client_version"), 60, "rtorrent")

    def call(self, method, *arguments):
        body = xmlrpc.client.dumps(arguments, method).encode()
        head = b"CONTENT_LENGTH\0%d\0SCGI\0001\0" % len(body)
        try:
            with socket.socket(socket.AF_UNIX) as s:
                s.connect(self.socket)
                s.sendall(b"%d:%s,%s" % (len(head), head, body))
                return xmlrpc.client.loads(s.makefile("rb").read().partition(b"\r\n\r\n")[2])[0][0]
        except (OSError, xmlrpc.client.Fault):
            return None

    def do(self, action, t):
        if action == "add":
            return self.call("load.start", "", t.file)
        self.call({"pause": "d.stop", "resume": "d.start", "remove": "d.erase"}[action], t.hash.upper())
        with open(t.file, "wb") as file:  # rtorrent deletes it with the torrent.
            file.write(t.data)

    def running(self):
        return {h.lower() for h, runs in self.call("d.multicall2", "", "main", "d.hash=", "d.is_active=") if runs}


CLIENTS = {
    "qbittorrent": WithQBittorrent,
    "transmission": WithTransmission,
    "aria2": WithAria2,
    "rtorrent": WithRtorrent,
}


def trouble(node, dice, began, outages):
    for fault in dice.sample(["pause", "kill", "stop"], 3):
        time.sleep(dice.uniform(8, 18))
        start = time.time() - began
        getattr(node, fault)()
        time.sleep(dice.uniform(1, 8))
        node.resume() if fault == "pause" else node.start().ready()
        outages.append((start, time.time() - began))
        say(f"{fault}: from {start:.1f} s to {outages[-1][1]:.1f} s")


def play(node, dice, control, plan, do):
    """Takes the steps of a plan, each a time and the arguments for do, and then waits. Returns the outages."""
    began, outages = time.time(), []
    faults = threading.Thread(target=trouble, args=(node, random.Random(dice.random()), began, outages))
    if not control:
        faults.start()
    for at, *step in sorted(plan, key=lambda step: step[0]):
        sleep_until(began + at)
        do(*step)
    if not control:
        faults.join()
    say(f"{len(plan)} changes took {time.time() - began:.0f} s")
    time.sleep(60)
    return outages


def torrents_story(name, machine, reader, dice, control):
    client, plan = CLIENTS[name](machine), []
    torrents = [Torrent(machine, f"t{i}", seed=i % 20 > 0) for i in range(option("torrents", 200))]
    for t in torrents:
        at, action = dice.uniform(0, PLAY / 2), "add"
        while at < PLAY:
            plan.append((at, action, t))
            at, action = at + dice.choice([0.1, 0.4, 1, 2, 5, 10, 20, 40, 60]), dice.choice(FOLLOWS[action])
    private = []
    if name in ("qbittorrent", "transmission"):
        private = [Torrent(machine, f"private{i}", private=True) for i in range(3)]
        each(lambda t: client.do("add", t), private, 1)
        machine.run(PROGRAM, "attach", name, "--api", machine.api, check=False)
    outages = play(machine.node, dice, control, plan, client.do)
    runs = client.running() - {t.hash for t in private}

    def wrong_among(some):
        found = each(lambda t: published(reader, machine, t.hash), some, 8)
        return [t for t, is_found in zip(some, found) if is_found != (t.hash in runs)]

    def is_unheard(t):
        """Whether the node was off for a change that it cannot soon ask about."""
        last = max([at for at, _, other in plan if other is t], default=-PLAY)
        can_be_asked = t.hash not in runs and name in ("qbittorrent", "rtorrent")
        return not can_be_asked and any(start - LAG < last < end for start, end in outages)

    wrong = wrong_among(torrents + private)
    unheard = [t for t in wrong if is_unheard(t)]
    wrong = [t for t in wrong if t not in unheard]
    say(f"{name}: {len(runs)} run. After a minute {len(wrong)} are wrong, and {len(unheard)} wait for the client")
    holds(lambda: not wrong_among(unheard), option("retry", RETRY), 5)
    wrong += wrong_among(unheard)
    for t in wrong[:20]:
        steps = [f"{at:.1f} {action}" for at, action, other in plan if other is t]
        say(t.name, t.hash, "is not found" if t.hash in runs else "is found", "after", steps[-4:])
    return wrong and f"{name} has {len(wrong)} wrong"


def kubo_story(machine, reader, dice, control):
    """Kubo tells nobody of a file that is unpinned, so files are only added."""
    kubo, files, values = Kubo(machine), [], {}
    names = {f"key{i}": kubo.run("key", "gen", f"key{i}") for i in range(10)}

    def do(key):
        files.append(kubo.run("add", "--quieter", machine.write("added", str(dice.random()))))
        if key:
            kubo.run("name", "publish", "--allow-offline", "--key", key, files[-1])
            values[key] = files[-1]

    plan = [(dice.uniform(0, PLAY), dice.choice([None, dice.choice([*names])])) for _ in range(option("files", 80))]
    play(machine.node, dice, control, plan, do)
    missing = [cid for cid in files if not published(reader, machine, cid)]
    asker, kind = Machine(reader), "application/vnd.ipfs.ipns-record"
    record = lambda key: asker.web(10000 + reader.i, "/routing/v1/ipns/" + names[key], Accept=kind)[1]
    old = [key for key, cid in values.items() if cid.encode() not in record(key)]
    say(f"kubo: {len(missing)} of {len(files)} files are not found, and {len(old)} of {len(values)} names are old")
    return (missing or old) and f"kubo has {len(missing) + len(old)} wrong"


def main(net, control):
    names = [option("client", "")] if option("client", "") else [*CLIENTS, "kubo"]
    need(set(names) <= {*CLIENTS, "kubo"}, "--client names no client")
    net.versions = lambda i: "4"
    nodes = net.grow(10 + len(names))
    net.settle()
    broken = []
    for i, name in enumerate(names):
        story = Machine(nodes[10 + i]), nodes[1 + i], random.Random(option("seed", 1)), control
        broken.append(kubo_story(*story) if name == "kubo" else torrents_story(name, *story))
    return ", ".join(filter(None, broken))


run(main, kind=Homes)
