#!/usr/bin/env python3
"""A survey: two holders of --from=COMMIT have --keys records, whose owners have left. They are upgraded with kills during the first starts.
Then one is restored at another address from a backup without "held", and the other leaves once it serves."""
from common import *
import random
def main(net, control):
    use(build(net, option("from", "29c9538"))); net.flags = ["--upload-cap=0"]; a, b = net.grow(2); owners = [net.new() for _ in range(3)]
    net.replies_only(owners); net.grow(owners); time.sleep(5); keys = [key(i) for i in range(option("keys", 45000))]
    for i, o in enumerate(owners): o.batch(keys[i::3], addresses=[address(1)])
    holds = lambda n: int(re.search(r"holds +([\d,]+)", n.command("status")[1])[1].replace(",", ""))
    wait(lambda: say(holds(a), holds(b)) or min(holds(a), holds(b)) >= len(keys), 420, "the records", 20)
    each(Node.kill, net.up()); use(PRESENT); net.bootstrap = [a, b]
    for n in a, b:
        for _ in range(8): n.start(); time.sleep(random.uniform(.1, 1.5)); n.kill()
    net.grow([a, b]); reader = net.new(); net.replies_only([reader]); net.grow([reader]); time.sleep(10)
    look = lambda label, n=600: say(label, dict(collections.Counter(x[0] for x in each(reader.find, random.sample(keys, n), 4))), [(holds(n), codes(n), os.listdir(n.data)) for n in (a, b) if n.process])
    look("upgraded"); b.stop(); shutil.rmtree(b.data + "/held", ignore_errors=True); b.ip = ip(77); b.start().ready(); look("restored", 100)
    wait(lambda: b.role() == "serving", 200, "catching up", .1); say("serves with", holds(b)); a.kill(); time.sleep(40); look("alone", 200)
run(main)
