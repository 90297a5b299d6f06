#!/usr/bin/env python3
"""A survey. 12 of 16 members return from --how=restart|pause|step with clocks --by seconds off, while keys are updated and read."""
from common import *
def main(net, control):
    f = found(net); link = f.invite()
    ns = [f] + [join(net, link) for _ in range(15)]
    net.settle(); time.sleep(7)
    keys = [key(i) for i in range(300)]
    f.batch(keys, addresses=[address(0)]); wait(lambda: f.saved(keys) == 300, 90, "the list")
    away, how, by = ns[4:], option("how", "restart"), option("by", -240)
    each(Node.stop if how == "restart" else Node.pause, away)
    f.batch(keys[:150], addresses=[address(1)]); time.sleep(40)
    if how == "restart": each(lambda n: n.start("--clock-offset=%ds" % by).ready(), away)
    elif how == "step": each(lambda n: step(n, by), away)
    else: each(Node.resume, away)
    t, count = time.time(), iter(range(10 ** 6))
    def one():
        i = next(count); at = int(time.time() - t) // 10 * 10
        if i % 3 == 0: return at, "put", ns[1].put(key(("w", i % 60)), [address(i)])[0]
        if i % 3 == 1: return at, "absent", ns[i // 3 % 16].find(key(("none", i)))[0]
        a = ns[i // 3 % 16].find(keys[i % 150]); return at, "find", a[0], str(addresses(a))[7:9], bool(a[1].get("next"))
    threading.Thread(target=lambda: (wait(lambda: all(n.role() == "serving" for n in away), 80, "x"), say("all serve after", round(time.time() - t))), daemon=True).start()
    for k, n in sorted(collections.Counter(often(15, 50, one)).items(), key=str): print(k, n)
run(main)
