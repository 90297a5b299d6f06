#!/usr/bin/env python3
"""attach, with a qBittorrent at its default limits that has a quiet seed and a seed with all the peers that it takes.

With --control the busy seed has 50 peers. The peers are mocks in the script's own namespace.
"""
import os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.environ["LANTERNWAY_BUGS"], "connectors"))
import lib

SWARM = """
import os, socket, sys, threading, time
def peer(i):
    while True:
        try:
            with socket.create_connection((sys.argv[1], 6881), source_address=(f"198.19.{i}.7", 0)) as s:
                s.sendall(b"\\x13BitTorrent protocol" + bytes(8) + bytes.fromhex(sys.argv[2]) + os.urandom(20) + b"\\0\\0\\0\\2\\5\\0\\0\\0\\0\\1\\2")
                s.settimeout(20)
                while True:
                    try:
                        if not s.recv(4096):
                            break
                    except TimeoutError:
                        s.sendall(bytes(4))
        except OSError:
            pass
        time.sleep(10)
for i in range(int(sys.argv[3])):
    threading.Thread(target=peer, args=(i,)).start()
    time.sleep(0.04)
"""


def story(w):
    w.found()
    quiet, busy = lib.Torrent(w, "quiet", lib.TRACKER), lib.Torrent(w, "busy")
    client = lib.QBittorrent(w)
    client.add(quiet, busy)
    lib.need("the quiet seed is found", lambda: w.record(quiet.hash))
    w.sh("ip route add local 198.19.0.0/16 dev lo", w.outside)
    w.start(*w.outside, sys.executable, "-c", SWARM, lib.HOME_IP, busy.hash, "50" if lib.CONTROL else "150")
    peers = lambda: next(t["num_leechs"] for t in client.torrents() if t["hash"] == busy.hash)
    lib.need("the peers are connected", lambda: peers() >= (50 if lib.CONTROL else 100))
    time.sleep(3)
    lib.say(w.run(lib.PROGRAM, "attach", "qbittorrent").stdout.strip())
    for seconds in 10, 90:
        if lib.holds(lambda: w.record(busy.hash), seconds, 1):
            return lib.say("found, with", peers(), "peers")
        lib.say("not found, with", peers(), "peers:", [t["msg"] for t in client.trackers(busy.hash)])
    return "100 s after attach, another member is told that nobody has a torrent that is being seeded"


lib.main(story)
