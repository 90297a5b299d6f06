#!/usr/bin/env python3
"""A survey of memory, descriptors and disk under a steady load of whole and abandoned calls, while two members come and go."""
from common import *
import random, urllib.parse, base64
def main(net, control):
    founder = found(net); link = founder.invite(); nodes = [founder] + [join(net, link) for _ in range(11)] + [join(net, link, True)]
    net.settle(nodes[:12]); end = time.time() + option("seconds", 2400); tally = collections.Counter()
    owner, reader, watcher, tracker, rude = nodes[1:6]; natted = nodes[12]; R = random.randrange
    def abandon(n, text, pause=0):
        with socket.create_connection(("127.0.0.1", 10000 + n.i), 5) as s: s.sendall(text.encode()); time.sleep(pause)
        return [0]
    get = lambda p: "GET %s HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n" % p
    def announce():
        h = urllib.parse.quote_from_bytes(bytes.fromhex(key(R(300)))[:20])
        return tracker.raw("GET", "/announce?info_hash=%s&port=6881&left=%d&peer_id=-qB4500-aaaaaaaaaaaa&event=%s" % (h, R(2), random.choice(["started", "stopped", ""])))
    cid = lambda k: "b" + base64.b32encode(bytes.fromhex("01551220" + k)).decode().lower().rstrip("=")
    def churn():
        n = random.choice(nodes[10:12]); n.kill(); time.sleep(5); n.start().ready(); return [0]
    def visitor():
        n = join(net, link); time.sleep(5); n.kill(); return [0]
    jobs = dict(put=(.25, lambda: owner.put(key(R(200)), [address(R(999))], 60)), once=(.3, lambda: natted.put(key(R(1 << 40)), [address(1)], 20, False)),
        withdraw=(1, lambda: owner.withdraw(key(R(200)))), pointer=(1, lambda: owner.set("p%d" % R(20), str(R(999)))),
        find=(.1, lambda: reader.find(key(R(200)), "online=true")), absent=(.1, lambda: reader.find(key(R(1 << 40)))),
        ipfs=(.5, lambda: natted.raw("GET", "/routing/v1/providers/" + cid(key(R(400))))),
        watch=(.1, lambda: abandon(watcher, get("/v1/providers/%s?watch=true" % key(R(200) if R(2) else R(1 << 40))), .2)),
        longwatch=(0, lambda: abandon(natted, get("/v1/providers/%s?watch=true" % key(R(200))), 5)),
        announce=(.3, announce), early=(.1, lambda: abandon(rude, get("/v1/providers/%s?early=true&online=true" % key(R(400))), .003)),
        half=(.3, lambda: abandon(rude, "POST /v1/lookups HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: 9999\r\n\r\n{\"keys\":[\"%s\"," % key(1), .05)),
        bulk=(3, lambda: rude.raw("POST", "/v1/lookups", {"keys": [key(R(400)) for _ in range(20)]})),
        pages=(1, lambda: founder.raw("GET", random.choice(["/metrics", "/v1/status", "/v1/held", "/v1/table", "/v1/invitation", "/healthz"]))),
        churn=(120, churn), visitor=(400, visitor))
    def loop(name):
        while time.time() < end:
            try: tally[name, jobs[name][1]()[0]] += 1
            except Exception as e: tally[name, repr(e)] += 1
            time.sleep(jobs[name][0])
    for name in jobs: threading.Thread(target=loop, args=[name], daemon=True).start()
    def use(n):
        s = open("/proc/%d/status" % n.process.pid).read()
        disk = sum(os.stat(os.path.join(d, f)).st_size for d, _, fs in os.walk(n.data) for f in fs)
        return "%.1fM/%dfd/%dk" % (int(re.search(r"RssAnon:\s*(\d+)", s)[1]) / 1024, len(os.listdir("/proc/%d/fd" % n.process.pid)), disk >> 10)
    say("founder owner reader watcher tracker rude idle natted")
    while time.time() < end: time.sleep(120); say(*[use(n) for n in nodes[:7] + [natted]])
    say(dict(tally)); say([codes(n) for n in nodes])
run(main, 4000)
