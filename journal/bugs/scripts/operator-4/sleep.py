#!/usr/bin/env python3
"""A survey: --sleepers of --members sleep for --minutes, while the rest update and withdraw. The first sleeper wakes at another address.
Sleepers begin with their wall clock behind the machine's, so that the kernel's timestamps are right once they wake.
--minutes=0 has them sleep for --real seconds instead, while the rest keep running."""
from common import *
import urllib.parse
def main(net, control):
    M, S = option("minutes", 600), option("sleepers", 3); net.minutes, net.program = -M, PRESENT
    hosts = [host(net, "4") for _ in range(option("members", 14))]; sleepers, awake = hosts[-S:], hosts[:-S]
    def begin(h, *flags):
        if h in sleepers: h.start(*flags, "--clock-offset=0s"); step(h, wall=-60 * M)
        else: h.start(*flags)
        return h.ready()
    link = begin(hosts[0], "--network", net.file).invite()
    for h in hosts[1:]: begin(h, link)
    net.settle(); time.sleep(20); laptop, owner, reader = sleepers[0], awake[1], awake[2]; want = {}
    def do(who, name, *a, **more):
        for j in range(5):
            k = key((name, j)); r = who.put(k, list(a), more.get("ttl", 172000), more.get("renew", True)) if a else who.withdraw(k)
            if r[0] != 200: say(name, r[0], r[1].get("detail"))
        want[name] = a
    def look(label, *readers):
        for r in readers:
            todo = [(n, j) for n in want for j in range(5)]; bad = collections.Counter()
            for (n, j), x in zip(todo, each(lambda t: r.find(key(t), "online=true"), todo, 60)):
                if (x[0], addresses(x)) != (200 if want[n] else 404, sorted(s.replace("0.0.0.0", laptop.ip) for s in want[n])): bad[(n, x[0], *addresses(x))] += 1
                elif x[0] == 200 and x[1]["records"][0].get("online") is not True: bad["online", x[1]["records"][0].get("online")] += 1
            say(label, "reader", r.i, dict(bad) or "right", r.get(owner, "p")[1].get("value"), r.get(laptop, "p")[1].get("value"), codes(r))
    Z = "/ip4/0.0.0.0/tcp/1"
    for n in "same", "upd", "wd": do(owner, n, address(1))
    do(laptop, "l-long", Z); do(laptop, "l-short", Z, ttl=600); do(laptop, "l-once", Z, ttl=600, renew=False); do(laptop, "l-wd", Z); do(laptop, "l-upd", Z)
    owner.set("p", "1"); laptop.set("p", "1")
    listener = laptop.inside(lambda _: socket.create_server(("", 6881))); T = key("t")[:40]
    say(laptop.raw("GET", "/announce?info_hash=%s&port=6881&left=0&peer_id=-qB4500-aaaaaaaaaaaa&event=started" % urllib.parse.quote_from_bytes(bytes.fromhex(T))))
    lines = []
    def watch(_):
        c = http.client.HTTPConnection("127.0.0.1", 10000 + laptop.i); c.request("GET", "/v1/providers/%s?watch=true" % key(("upd", 0))); return c.getresponse()
    threading.Thread(target=lambda r: [say("watch", addresses((0, json.loads(l))), json.loads(l).get("status")) for l in r], args=[laptop.inside(watch)], daemon=True).start()
    look("before", laptop, reader); say(addresses(reader.find(T)))
    for h in sleepers: h.pause(); h.have("")
    closed = time.time(); time.sleep(5)
    do(owner, "upd", address(2)); do(owner, "wd"); do(owner, "new", address(3)); owner.set("p", "2"); want["l-once"] = ()
    if M: each(Node.stop, awake); net.minutes = 0
    if option("others-move", 0):
        for h in awake[1:]: h.have(""); h.ip = ip(100 + h.i); h.have("4")
    if M: switch_on(awake); time.sleep(45)
    else: sleep_until(closed + option("real", 1960))
    look("asleep", reader)
    laptop.ip = ip(77); gone = int(time.time() - closed)
    for h in sleepers: step(h, wall=60 * M, monotonic=-gone)
    early = [threading.Thread(target=f) for f in (lambda: look("no link yet", laptop), lambda: do(laptop, "l-wd"), lambda: do(laptop, "l-upd", address(7)))]
    for t in early: t.start()
    time.sleep(option("link", 4))
    for h in sleepers: h.have("4")
    look("woken", *sleepers[:2], reader); time.sleep(20); look("+20", laptop, reader); time.sleep(45); look("+65", laptop, reader, sleepers[-1]); say(addresses(reader.find(T)))
    time.sleep(40); look("+105", laptop, reader, sleepers[-1]); say([h.role() for h in hosts], addresses(reader.find(T)))
run(main, 2500)
