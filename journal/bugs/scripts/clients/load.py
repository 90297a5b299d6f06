#!/usr/bin/env python3
"""Pointers, IPNS names and announces, read through nodes and light clients, while members are killed, paused and cut off.

It is no find. It checks for forged values, rollbacks, stale answers and lost records. --spoil falsifies reads, to show that it can fail.
"""
import random, sys, threading; sys.dont_write_bytecode = True
from collections import Counter
from home import *

SECONDS, N = 150 if "--spoil" in sys.argv else 780, 14


def story(w):
    found(w, members=N, six=9, edit=lambda t: __import__("re").sub(r"(?m)^#? ?max_lifetime.*", 'max_lifetime = "4m"', t))
    link = next(x for x in w.member(2, "invite").stdout.split() if len(x) > 80)
    peers = {i: json.loads(get(w, "/v1/status", i)[1])["peer"] for i in w.at}
    items = [dict(kind=k, owner=o, name=Name(), hash=os.urandom(20).hex(), sent={}, acked=[]) for k in ("pointer", "name", "torrent") for o in (1, 5, 11)]
    end, reads = time.time() + SECONDS, []

    def put(i, path, body, kind):
        return subprocess.run([*w.at[i], "curl", "-so", "/dev/null", "--noproxy", "*", "-m", "70", "-XPUT", "--data-binary", "@-", "-H", "Content-Type: " + kind,
                               "-w", "%{http_code}", API + path], input=body, capture_output=True).stdout == b"200"

    def write(it):
        n, o = 0, it["owner"]
        while time.time() < end - 70:
            n += 1
            if it["kind"] == "pointer":
                it["sent"][str(n)] = n
                ok = put(o, "/v1/pointers/p", json.dumps({"value": str(n)}).encode(), "application/json")
            elif it["kind"] == "name":
                record = it["name"].record(f"/ipfs/{n}", n)
                it["sent"][record] = n
                ok = put(o, "/routing/v1/ipns/" + it["name"].id, record, IPNS)
            else:
                it["sent"][str(2000 + n)] = n
                url = "/announce?left=0&numwant=0&info_hash=" + urllib.parse.quote(bytes.fromhex(it["hash"]))
                status, body = get(w, f"{url}&port={2000 + n}", o)
                ok = status == 200 and b"warning" not in body and b"failure" not in body
                get(w, f"{url}&port={1999 + n}&event=stopped", o) if ok else None
            if ok:
                it["acked"].append((time.time(), n))
            time.sleep(random.choice([0, 1, 5, 68]))

    def read(who):
        while time.time() < end:
            it, began, value = random.choice(items), time.time(), None
            if it["kind"] == "name":
                if who == "light":
                    continue
                status, value = get(w, "/routing/v1/ipns/" + it["name"].id, who, IPNS)
                code = 3 if status != 200 else int(b"no record was" in value)
            else:
                args = ("pointer", "get", peers[it["owner"]] + "/p") if it["kind"] == "pointer" else ("find", it["hash"], "--json")
                r = w.cli(*args, "--network", link) if who == "light" else w.member(who, *args)
                code, value = r.returncode, r.stdout.strip()
                if code == 0 and it["kind"] == "torrent":
                    value = max(a.split("/")[-1] for a in json.loads(value)["records"][0]["addresses"])
            reads.append((who, items.index(it), began, code, it["sent"].get(value, -1) if code == 0 else 0))
            time.sleep(0.3)

    threads = [threading.Thread(target=write, args=[it]) for it in items] + [threading.Thread(target=read, args=[r]) for r in (1, 3, 12, "light")]
    [t.start() for t in threads]
    while time.time() < end - 100:
        fault, hit = random.choice(["kill", "pause", "cut", "cut6"]), random.sample(range(1, N + 1), random.randint(1, 6))
        for undo in (False, True):
            for i in hit:
                if fault == "kill" and undo:
                    w.members[i] = w.start(*w.commands[i])
                elif fault == "kill":
                    w.stop(w.members[i], signal.SIGKILL)
                elif fault == "pause":
                    w.members[i].send_signal(signal.SIGCONT if undo else signal.SIGSTOP)
                else:
                    t = ("ip6" if fault == "cut6" else "inet") + " cut"
                    w.sh(f"nft delete table {t}" if undo else
                         f"nft 'add table {t}; add chain {t} in {{ type filter hook input priority 0; }}; add rule {t} in iifname eth0 drop'", w.at[i])
            time.sleep(random.uniform(2, 25))
    [t.join() for t in threads]
    if "--spoil" in sys.argv:
        reads += [(3, 0, end + 60, 0, -1), (3, 1, end + 60, 0, 0), (3, 2, end + 60, 1, 0)]
    seen, wrong = {}, []
    for who, at, began, code, n in reads:
        floor = max([m for t, m in items[at]["acked"] if t < began - 60], default=0)
        broken = {"forged": code == 0 and n < 0, "rollback": code == 0 and n < seen.get((who, at), 0), "stale": code == 0 and n < floor, "lost": code == 1 and floor}
        wrong += [(rule, who, items[at]["kind"], round(began - BEGAN), n, floor) for rule in broken if broken[rule]]
        seen[who, at] = max(n, seen.get((who, at), 0))
    say(sum(len(it["acked"]) for it in items), "acknowledged writes; reads by reader and exit code:", Counter((r[0], r[3]) for r in reads))
    return str(wrong[:20]) if wrong else None


main(story)
