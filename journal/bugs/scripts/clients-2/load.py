#!/usr/bin/env python3
"""A load on pointers, their watches, provider watches, IPNS names and light clients, while members are killed, paused and cut off.

Every JSON answer is also held against /openapi.json. --control leaves the faults out. --deaf has one watcher ignore its lines, to show that the checker can fail."""
import os, random, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.environ["LANTERNWAY_BUGS"] + "/calling")
from common import *
import base64, datetime, jsonschema

API = None
source = open(os.environ["LANTERNWAY_BUGS"] + "/gateways/common.py").read()
exec(source[source.index("class Name:"):source.index("class AttachedKubo")])
IPNS = "application/vnd.ipfs.ipns-record"


def main(net, control):
    dice, seconds, wrong, counts = random.Random(option("seed", 1)), option("seconds", 400), collections.Counter(), collections.Counter()
    nodes = [net.new() for _ in range(option("nodes", 16))]
    net.replies_only(nodes[-2:])
    net.settle(net.grow(nodes)[:-2])
    spec = nodes[0].call("GET", "/openapi.json")[1]
    resolver = jsonschema.RefResolver.from_schema(spec)
    link = command(nodes[0], "invite", "--host", nodes[0].ip)[1].split()[0]
    end, lock = time.time() + seconds, threading.Lock()

    def bad(kind, *detail):
        wrong[kind] += 1
        wrong[kind] < 4 and say(kind, *detail)

    def conform(method, path, code, document):
        answers = spec["paths"][path][method]["responses"]
        if str(code) not in answers and "default" not in answers:
            return code and bad("undocumented %s %s %d" % (method, path, code), document)
        with lock:
            answer = answers.get(str(code), answers.get("default"))
            answer = resolver.resolve(answer["$ref"])[1] if "$ref" in answer else answer
            for kind, content in answer.get("content", {}).items():
                if kind in ("application/json", "application/problem+json") and code:
                    for e in jsonschema.Draft202012Validator(content["schema"], resolver=resolver).iter_errors(document):
                        bad("schema %s %s %d" % (method, path, code), e.message[:200], list(e.path))

    def ipns(node, name, body=None):
        c = http.client.HTTPConnection("127.0.0.1", 10000 + node.i, timeout=75)
        try:
            c.request("PUT" if body else "GET", "/routing/v1/ipns/" + name.id, body, {"Content-Type": IPNS, "Accept": IPNS})
            r = c.getresponse()
            return r.status, r.read()
        except (OSError, http.client.HTTPException):
            return 0, b""

    paths = list(spec["paths"])
    own_path, read_path = ([p for p in paths if p.startswith("/v1/pointers/") and p.count("{") == n][0] for n in (1, 2))
    items = [dict(kind=kind, owner=nodes[i], id="%s%d" % (kind, i), name=Name(), writes=[]) for kind in ("pointer", "offer", "name") for i in (1, 4, 7, -1)]
    path_of = lambda it: "/v1/pointers/%s/%s" % (it["owner"].peer, it["id"]) if it["kind"] == "pointer" else "/v1/providers/" + key(it["id"])
    reads, faults = [], []

    def number(text):
        found = re.search(r"v(\d+)\.invalid", text)
        return found and int(found[1])

    def write(it):
        own = random.Random(it["id"] + str(option("seed", 1)))
        while time.time() < end:
            n, node = len(it["writes"]), it["owner"]
            w = dict(n=n, gone=it["kind"] != "name" and own.random() < .25, began=time.time(), acked=None)
            it["writes"].append(w)
            if it["kind"] == "name":
                code = ipns(node if own.random() < .7 else nodes[2], it["name"], it["name"].record("/ipns/v%d.invalid" % n, n))[0]
            elif it["kind"] == "pointer":
                method = "DELETE" if w["gone"] else "PUT"
                code, d = node.call(method, "/v1/pointers/" + it["id"], None if w["gone"] else {"value": address(n) + "x" * own.choice([0, 700])})
                conform(method.lower(), own_path, code, d)
            else:
                code, d = node.withdraw(key(it["id"])) if w["gone"] else node.put(key(it["id"]), [address(n)])
                conform("delete" if w["gone"] else "put", "/v1/providers/{key}", code, d)
            w["acked"] = time.time() if code == 200 else None
            counts["write %d" % code] += 1
            time.sleep(min(own.choice([0, 0.1, 2, 10, 100]), max(end - time.time(), 0)))

    def read(node):
        while time.time() < end + 100:
            it, began = random.choice(items), time.time()
            if isinstance(node, str):
                if it["kind"] == "name":
                    continue
                words = ["pointer", "get", it["owner"].peer + "/" + it["id"]] if it["kind"] == "pointer" else ["find", key(it["id"])]
                r = subprocess.run([PROGRAM, *words, "--network", link, "--data", net.folder + "/" + node], capture_output=True, text=True)
                code, value = {0: 200, 1: 404, 3: 504}.get(r.returncode, r.returncode), number(r.stdout)
            elif it["kind"] == "name":
                code, body = ipns(node, it["name"])
                value = number(body.decode("latin1"))
            else:
                code, d = node.call("GET", path_of(it) + random.choice(["", "?online=true", "?explain=true"]) * (it["kind"] == "offer"))
                conform("get", read_path if it["kind"] == "pointer" else "/v1/providers/{key}", code, d)
                value = number(json.dumps(d))
                other = random.choice(["/v1/status", "/v1/pointers", "/v1/library", "/v1/published", "/v1/held"])
                conform("get", other, *node.call("GET", other))
            counts["%s %d" % ("light" if isinstance(node, str) else "read", code)] += 1
            if code in (200, 404):
                reads.append((getattr(node, "i", node), it, began, time.time(), value))
            time.sleep(0.7)

    shown = {}

    def watch(node, it):
        while time.time() < end + 100:
            w, taken = None, 0
            try:
                w = Watch(node, path_of(it) + "?watch=true")
            except OSError:
                pass
            while w and not w.ended:
                for at, line in w.lines[taken:]:
                    taken += 1
                    counts["line %s" % line.get("status", 200)] += 1
                    value = "unknown" if line.get("status", 404) != 404 else number(json.dumps(line))
                    if not ("--deaf" in sys.argv and taken > 2):
                        shown.setdefault((node.i, it["id"]), []).append((at, value))
                time.sleep(0.2)
            shown.setdefault((node.i, it["id"]), []).append((time.time(), "unknown"))
            time.sleep(1)

    readers = [nodes[i] for i in (0, 1, 5, 9, -2)]
    jobs = [(write, it) for it in items] + [(read, r) for r in readers + ["light"]] + [(watch, r, it) for r in readers for it in items if it["kind"] != "name"]
    for job, *args in jobs:
        threading.Thread(target=job, args=args, daemon=True).start()
    while time.time() < end - 40 and not control:
        kind, some, span = dice.choice(["kill", "pause", "cut"]), dice.sample(nodes, dice.choice([1, 3, 5, 7])), dice.choice([3, 15, 40])
        began = time.time()
        say(kind, [n.i for n in some], span)
        heal = net.cut(some) if kind == "cut" else [getattr(n, kind)() for n in some]
        time.sleep(span)
        heal() if kind == "cut" else [n.resume() if kind == "pause" else n.start() for n in some]
        faults.append((began, time.time()))
        time.sleep(min(dice.choice([2, 10, 85]), max(end - time.time(), 0)))
    sleep_until(end + 95)
    now = time.time()

    def check(who, it, began, ended, value, grace):
        calm = not any(a < ended and b > began - grace for a, b in faults)
        floor = max([w["n"] for w in it["writes"] if w["acked"] and w["acked"] < began - grace], default=-1) if calm else -1
        counts["judged as healed"] += floor >= 0
        if not (value in (None, "unknown") and floor < 0) and not any(w["began"] < ended and (None if w["gone"] else w["n"]) == value for w in it["writes"][max(floor, 0):]):
            bad("stale or false " + who.split()[0], who, it["id"], "at %.0f" % (began - BEGAN), value, "floor", floor)

    top = {}
    def rises(who, it, value):
        if isinstance(value, int):
            value < top.get((who, it["id"]), 0) and bad("rollback", who, it["id"], value)
            top[who, it["id"]] = value

    for who, it, began, ended, value in list(reads):
        check("read %s" % who, it, began, ended, value, 60)
        rises(who, it, value)
    for (i, name), lines in shown.items():
        it = next(it for it in items if it["id"] == name)
        for (at, value), (until, _) in zip(lines, lines[1:] + [(now, 0)]):
            rises("watch %d" % i, it, value)
            for moment in range(int(at) + 1, int(until), 5):
                check("watch %d" % i, it, moment, moment, value, 65)
    say(dict(counts))
    return wrong and str(dict(wrong))


run(main)
