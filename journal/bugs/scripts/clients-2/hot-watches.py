#!/usr/bin/env python3
"""A probe, and not a find: watches and a light client on a key that 200 members make hot. --kind is pointer or offers."""
import os, random, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.environ["LANTERNWAY_BUGS"] + "/calling")
from common import *


def main(net, control):
    nodes, pointer = net.grow(option("nodes", 215), 0.15), option("kind", "pointer") == "pointer"
    net.settle(seconds=400)
    owner, k, codes, wrong = nodes[5], key("hot"), collections.Counter(), []
    path = "/v1/pointers/%s/hot" % owner.peer if pointer else "/v1/providers/" + k

    def put(n):
        if pointer:
            code = owner.call("PUT", "/v1/pointers/hot", {"value": address(n) + "x" * 700})[0] if n else owner.call("DELETE", "/v1/pointers/hot")[0]
        else:
            code = (owner.put(k, [address(n)]) if n else owner.withdraw(k))[0]
        if code != 200:
            raise Setup("not saved")

    def value(line):
        found = re.search(r"v(\d+)\.invalid", json.dumps(line))
        return int(found[1]) if found else 0 if line and line.get("status", 404) == 404 else None

    put(1)
    pointer or each(lambda n: save(n, k, ["/dns/%s.example/tcp/1" % ("x" * 50)]), nodes[10:22], 4)
    link = command(nodes[0], "invite", "--host", nodes[0].ip)[1].split()[0]
    time.sleep(65)
    watches, seconds = [Watch(n, path + "?watch=true") for n in nodes[100:115]], option("seconds", 200)

    def read():
        codes[random.choice(nodes).call("GET", path + "?explain=true" * (not pointer and "--explain" in sys.argv))[0]] += 1

    control or threading.Thread(target=often, args=(option("rate", 200), seconds, read), daemon=True).start()
    end = time.time() + seconds
    time.sleep(25)
    watches += [Watch(n, path + "?watch=true") for n in nodes[110:130]]
    for n in (2, 0, 3, 4, 0, 5, 6, 0, 7):
        if time.time() > end - 30:
            break
        time.sleep(5)
        put(n)
        began, behind = time.time(), lambda: sum(value(w.last()) != n for w in watches)
        while behind() and time.time() < began + 130:
            time.sleep(0.5)
        words = ["pointer", "get", owner.peer + "/hot"] if pointer else ["find", k]
        light = subprocess.run([PROGRAM, *words, "--json", "--network", link, "--data", net.folder + "/light"], capture_output=True, text=True)
        say("value", n, "took %.0f s;" % (time.time() - began), behind(), "behind; light client:", value(json.loads(light.stdout or "{}")), dict(codes),
            nodes[50].call("GET", path)[1].get("cost"), sum(len(re.findall(rb"(?m)^\S*cache\S* [1-9]", x.raw("GET", "/metrics")[1])) for x in nodes[:40]))
        wrong += [n] * bool(behind())
    return wrong and "watches missed the values %s for over two minutes" % wrong


run(main)
