#!/usr/bin/env python3
"""C15, C18: attach, with a qBittorrent at its default limits that has quiet seeds, and is attached again after a popular one was added.

2,000 peers have called on the popular seed, so it has the 100 that it takes. With --control 90 have.
The peers are mocks in the script's own namespace. --watch=SECONDS says for how long the record is looked for, and --callers=N how many call.
"""
import sys; sys.dont_write_bytecode = True
from home import *

SWARM = """
import asyncio, os, random, sys
async def peer(i):
    await asyncio.sleep(i / 100)
    try:
        source = "100.%d.%d.%d" % (random.randrange(64, 128), random.randrange(256), random.randrange(1, 255))
        r, s = await asyncio.open_connection(sys.argv[1], 6881, local_addr=(source, 0))
        s.write(b"\\x13BitTorrent protocol" + bytes(8) + bytes.fromhex(sys.argv[2]) + os.urandom(20) + b"\\0\\0\\0\\2\\5\\0\\0\\0\\0\\1\\2")
        while True:
            try:
                if not await asyncio.wait_for(r.read(4096), 20):
                    break
            except asyncio.TimeoutError:
                s.write(bytes(4))
        s.close()
    except OSError:
        pass
async def main():
    await asyncio.gather(*map(peer, range(int(sys.argv[3]))))
asyncio.run(main())
"""
CALLERS = next((a[10:] for a in sys.argv if a.startswith("--callers=")), "2000")
WATCH = next((int(a[8:]) for a in sys.argv if a.startswith("--watch=")), 60)


def story(w):
    w.found()
    quiet, busy = [Torrent(w, f"quiet{i}") for i in range(5)], Torrent(w, "busy")
    client = QBittorrent(w)
    client.add(*quiet)
    need("the client has them", lambda: len(client.torrents()) == 5)
    w.run(PROGRAM, "attach", "qbittorrent")
    need("the quiet seeds are found", lambda: all(w.record(t.hash) for t in quiet))
    client.add(busy)
    time.sleep(2)
    w.sh("ip route add local 100.64.0.0/10 dev lo", w.outside)
    w.start(*w.outside, sys.executable, "-c", SWARM, HOME_IP, busy.hash, "90" if CONTROL else CALLERS)
    time.sleep(25)
    peers = lambda: next(t["num_leechs"] for t in client.torrents() if t["hash"] == busy.hash)
    need("the peers are connected", lambda: peers() >= (80 if CONTROL else 100), 10)
    say(w.run(PROGRAM, "attach", "qbittorrent").stdout.strip())
    if holds(lambda: w.record(busy.hash), WATCH, 1):
        return say("found, with", peers(), "peers")
    say(peers(), "peers; the client shows", [t["msg"] for t in client.trackers(busy.hash)])
    say(w.cli("status").stdout[:700])
    return f"{WATCH} s after attach, another member is told that nobody has a torrent that is being seeded"


main(story)
