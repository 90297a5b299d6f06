#!/usr/bin/env python3
"""Plain setups of real BitTorrent clients. The first argument names the story."""
import json, os, signal, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.environ["LANTERNWAY_BUGS"], "connectors"))
import lib


def make(w, n, name="t", **how):
    return [lib.Torrent(w, f"{name}{i}", **{"tracker": lib.TRACKER, **how}) for i in range(n)]


def found(w, ts):
    return sum(bool(w.record(t.hash)) for t in ts)


def published(w, ts):
    lib.need("all are found", lambda: found(w, ts) == len(ts), 90)
    lib.say("all are found")


def expect(w, ts, n, what, seconds=25):
    began = time.time()
    if not lib.holds(lambda: found(w, ts) == n, seconds, 1):
        return f"{seconds} s after {what}, another member finds {found(w, ts)} of {len(ts)} torrents"
    lib.say(what, "took %.1f s" % (time.time() - began))


def qb_remove(w):
    ts, c = make(w, 3), lib.QBittorrent(w)
    c.add(*ts); published(w, ts)
    if not lib.CONTROL:
        w.stop(w.node); w.start_node(); published(w, ts)
    time.sleep(3)
    for t in ts:
        c.call("torrents/removeTrackers", hash=t.hash, urls=lib.TRACKER)
    lib.need("the tracker is gone", lambda: not any(c.trackers(t.hash) for t in ts))
    return expect(w, ts, 0, "the tracker was removed")


def qb_full(w):
    first, later = make(w, 1), make(w, 3, "later")
    c = lib.QBittorrent(w, settings="Session\\MaxConnections=2\nSession\\MaxConnectionsPerTorrent=2")
    c.add(*first); published(w, first)
    for i in range(3):
        lib.aria2(w, first[0].file, 7000+i, "--max-download-limit=1", folder=f"a{i}")
    time.sleep(4)
    c.add(*later)
    return expect(w, later, 3, "they were added")


def cycle(w, ts, add, stop, start):
    add(ts[:1]); published(w, ts[:1]); add(ts[1:])
    wrong = [expect(w, ts, len(ts), "they were added", 60)]
    stop(); wrong.append(expect(w, ts, 0, "they were stopped", 60))
    start(); wrong.append(expect(w, ts, len(ts), "they were resumed", 60))
    time.sleep(3); stop(); time.sleep(.6); start(); time.sleep(8)
    wrong.append(expect(w, ts, len(ts), "a quick stop and start"))
    stop(); wrong.append(expect(w, ts, 0, "the last stop", 60))
    return "; ".join(filter(None, wrong))


def tr(w, n=20, **settings):
    c = lib.Transmission(w, settings=settings)
    wrong = cycle(w, make(w, n), lambda ts: c.add(*ts), lambda: c.call("torrent-stop"), lambda: c.call("torrent-start"))
    lib.say({s["lastAnnounceResult"] for t in c.get("trackerStats") for s in t["trackerStats"]})
    return wrong


def qb(w, n=20, settings="", **how):
    c = lib.QBittorrent(w, settings=settings)
    return cycle(w, make(w, n, **how), lambda ts: c.add(*ts), lambda: [c.call("torrents/" + m, hashes="all") for m in ("pause", "stop")],
                 lambda: [c.call("torrents/" + m, hashes="all") for m in ("resume", "start")])


def qb_hybrid(w):
    ts, c = make(w, 3, hybrid=True), lib.QBittorrent(w)
    for t in ts:
        c.add(t); published(w, [t])
    if not lib.holds(lambda: all(w.record(t.v2[:40]) for t in ts), 20):
        return f"v2 hashes found: {[bool(w.record(t.v2[:40])) for t in ts]} {c.trackers(ts[-1].hash)}"


def tr_remove(w):
    ts, c = make(w, 3), lib.Transmission(w)
    c.add(*ts); published(w, ts); time.sleep(2)
    c.call("torrent-set", trackerRemove=[0])
    return expect(w, ts, 0, "the tracker was removed")


def aria(w):
    ts = make(w, 10)
    p = lib.aria2(w, ts[0].file, 6881, "-j20", *[t.file for t in ts[1:]])
    wrong = expect(w, ts, 10, "they were added")
    p.send_signal(signal.SIGINT)
    return wrong or expect(w, ts, 0, "aria2 quit")


def rt(w):
    ts = make(w, 10)
    p = w.start("rtorrent", "-n", "-d", w.path("files"), "-o", "system.daemon.set=true,dht.mode.set=disable,protocol.pex.set=no,protocol.encryption.set=allow_incoming", *[t.file for t in ts])
    wrong = expect(w, ts, 10, "they were added")
    time.sleep(3); p.send_signal(signal.SIGINT)
    return wrong or expect(w, ts, 0, "rtorrent quit")


def tr_one(w): return tr(w, 2, encryption=2)
def tr_many(w): return tr(w, 150)
def qb_many(w): return qb(w, 200)
def qb_utp(w): return qb(w, 5, "Session\\BTProtocol=UTP")
def qb_encrypted(w): return qb(w, 20, "Session\\Encryption=1")


if __name__ == "__main__":
    lib.main(lambda w: globals()[sys.argv[1]](w.found()))
