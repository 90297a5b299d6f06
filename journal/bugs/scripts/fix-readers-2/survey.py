#!/usr/bin/env python3
"""Counts what members, clients behind NATs, restarted nodes and light clients answer while --off of --size members are off."""
import collections, json, random, re, time
from common import lib, say, each, option, key, findable, light, light_address


def main(net, control):
    size, off = option("size", 12), option("off", 4)
    light_address()
    members = net.grow(size)
    net.settle()
    clients = [net.new() for _ in range(4)]
    net.replies_only(clients)
    net.grow(clients)
    owner, leaver, reader, restarter = clients
    time.sleep(8)
    findable(owner.put(key("live"), [lib.address(1)]))
    findable(leaver.put(key("left"), [lib.address(1)]))
    link = re.search(r"lanternway:\S+", members[0].command("invite")[1])[0]
    time.sleep(option("calm", 35))

    def shape(ok, code, d):
        return "%s%s" % ([r.get("online") for r in d.get("records", [])], "+cursor" if d.get("next") else "") if ok else code

    def ask(job):
        who, name = job
        began = time.time()
        if who.startswith("light"):
            code, out, err = light(net, link, who + name + (str(began) if who == "light-new" else ""), "find", key(name))
            got = shape(code == 0, code, json.loads(out.splitlines()[-1]) if code == 0 else {})
        else:
            code, d = {"member": members[1], "nat": reader, "restarted": restarter}[who].find(key(name), "online=true")
            got = shape(code == 200, code, d)
        return "%s %.1f" % (got, time.time() - began)
    whos, names = ["member", "nat", "restarted", "light-new", "light-kept"], ["live", "left", "absent"]

    def look(label):
        restarter.stop()
        restarter.start().ready()
        got = each(ask, [(w, n) for w in whos for n in names])
        say(label, " | ".join("%s: %s" % (w, ", ".join(got[3 * i:3 * i + 3])) for i, w in enumerate(whos)))
    look("calm")
    look("calm")
    [n.kill() for n in members[size - off:] + [leaver]]
    began = time.time()
    for at in 1, 20, 45, 70, 85, 100, 115:
        lib.sleep_until(began + at)
        look("+%d" % at)


lib.run(main, 400)
