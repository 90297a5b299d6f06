#!/usr/bin/env python3
"""A survey. An owner with all kinds of words starts once without its identity, and then with it again."""
from common import *
def main(net, control):
    f = found(net); link = f.invite()
    ns = [f] + [join(net, link) for _ in range(10)]; net.settle(); time.sleep(7)
    o = ns[5]; me = o.peer
    S = {"once": "o", "short": "s", "once-gone": "ow", "gone-once": "wo", "renew-once": "ro", "renew-short": "rs", "once-renew": "or", "renew-gone": "rw", "gone-short": "rws", "once-short": "os", "list": "l", "list-gone": "lw", "once-later-gone": "o", "once-later-new": "o"}
    for name, ops in S.items():
        for i, c in enumerate(ops):
            k = key(name)
            if c == "w": o.withdraw(k)
            elif c == "l": o.batch([k], addresses=[address(i)], renew=False, ttl_seconds=600); time.sleep(2)
            else: must(o.put(k, [address(i)], 4 if c == "s" else 600, c == "r"), name)
    def look(what):
        say(what, [(p["key"][:4], p["saved"]) for p in o.call("GET", "/v1/published")[1].get("publications", [])].__len__(), codes(o))
        for name, a in zip(S, each(lambda n: f.find(key(n)), S)):
            print("   ", name, a[0], [("first" if r.get("owner", r.get("peer")) == me else "second", r["addresses"][0][5:7], r["expires"][14:19]) for r in a[1].get("records", [])])
    time.sleep(6); look("before"); o.stop(); os.rename(o.data + "/identity.toml", net.folder + "/id")
    o.start().ready(); time.sleep(20); o.withdraw(key("once-later-gone")); o.put(key("once-later-new"), [address(7)], 300, False); look("second identity")
    o.stop(); os.rename(net.folder + "/id", o.data + "/identity.toml"); o.start().ready(); time.sleep(30); look("first again")
run(main)
