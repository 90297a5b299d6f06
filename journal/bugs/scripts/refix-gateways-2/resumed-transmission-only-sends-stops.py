#!/usr/bin/env python3
"""Transmission's 20 seeds are paused, and resumed a moment later.

With --control the pause lasts 15 s. --verify has the data verified in place of the pause, and --pause=SECONDS and
--count=N change the story. It judges by what Transmission shows after 80 s. With --lapse it waits until the leases
have run out, on a network whose short lifetimes make that 11 minutes in place of 40.
--seconds=N shortens that wait, and --capture lists the announces.
"""
import os, re, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.environ["LANTERNWAY_BUGS"], "connectors"))
import lib

CAPTURE = """
import socket
s = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
s.bind(("lo", 0x800))
while True:
    packet = s.recv(4096)
    if b"GET /announce" in packet:
        print(packet, flush=True)
"""


def option(name, default):
    return next((type(default)(a.split("=")[1]) for a in sys.argv if a.startswith(f"--{name}=")), default)


def story(w):
    is_default = "--lapse" not in sys.argv
    w.found(edit=lambda text: text if is_default else re.sub(r"(?m)^max_lifetime = .*", "max_lifetime = '1m'", text))
    torrents = [lib.Torrent(w, f"t{i}", lib.TRACKER) for i in range(option("count", 20))]
    found = lambda: sum(bool(w.record(t.hash)) for t in torrents)
    client = lib.Transmission(w)
    client.add(*torrents)
    lib.need("all are found", lambda: found() == len(torrents))
    capture = "--capture" in sys.argv and w.start(sys.executable, "-c", CAPTURE)
    time.sleep(3)
    if "--verify" in sys.argv and not lib.CONTROL:
        client.call("torrent-verify")
    else:
        client.call("torrent-stop")
        time.sleep(15 if lib.CONTROL else option("pause", 2.0))
        client.call("torrent-start")
    end = time.time() + (80 if is_default else option("seconds", 670))
    while time.time() < end:
        time.sleep(10)
        stuck = [s for t in client.get("trackerStats") for s in t["trackerStats"] if not s["lastAnnounceSucceeded"]]
        lib.say(found(), "are found;", len(stuck), "have failed",
                *[f'("{s["lastAnnounceResult"]}", next in {s["nextAnnounceTime"] - time.time():.0f} s)' for s in stuck[:1]])
    if capture:
        sent = re.findall(rb"GET /announce\S*", open(capture.log, "rb").read())
        lib.say("Transmission has sent:", *[(re.findall(rb"event=(\w+)", line) or [b"periodic"])[0].decode() for line in sent])
    if any(t["status"] != 6 for t in client.get("status")):
        raise lib.SetUp("Transmission does not seed them all")
    if found() < len(torrents) or stuck:
        return f"Transmission seeds {len(torrents)} torrents, {len(stuck)} are stuck at a stop, and another member finds {found()}"


lib.main(story)
