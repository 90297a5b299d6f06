#!/usr/bin/env python3
"""A load, and not a find: the life of a small community, drawn from --seed, with a check after each day.
--more=1 adds clocks that step, libraries, new disks, forwarded ports and new addresses."""
import random, sys
sys.dont_write_bytecode = True
from common import *


def main(net, control):
    dice, most, bad = random.Random(option("seed", 1)), option("most", 6), []
    founder = found(net)
    founder.nat, old, alive, words, count = False, net.program, [founder], {}, [0]
    seen = {}

    def note(*what):
        bad.append(what[0])
        say("WRONG", *what)

    def holders():
        return [n for n in alive if not n.nat]

    def newcomer():
        maker = dice.choice(net.up())
        try:
            link = maker.invite()
        except Setup as e:
            return say("no link from", maker.i, e)
        nat = dice.random() < 0.3
        node = join(net, link, nat)
        node.nat, node.link = nat, link
        if dice.random() < 0.5:
            node.flags = [link]  # as the service does
        alive.append(node)
        say("join", node.i, "nat" * nat, "by", maker.i)

    def write(node):
        count[0] += 1
        v, name = count[0], dice.choice(["k0", "k1", "p0", "p1"])
        gone = dice.random() < 0.2
        if name[0] == "k":
            answer = node.withdraw(key((node.i, name))) if gone else node.put(key((node.i, name)), [address(v)], 86400)
        else:
            answer = node.call("DELETE", "/v1/pointers/" + name) if gone else node.set(name, str(v))
        words.setdefault((node, name), []).append((None if gone else v, taken(answer), net.minutes))
        say("write", node.i, name, None if gone else v, answer[0], taken(answer), "" if taken(answer) else answer[1].get("detail"))
        return answer

    def read(reader, owner, name):
        if name[0] == "k":
            answer = reader.find(key((owner.i, name)))
            code, v = answer[0], answer[0] == 200 and addresses(answer) and int(re.search(r"/v(\d+)", addresses(answer)[0])[1]) or None
        else:
            code, p = reader.get(owner, name)
            v = int(p["value"]) if code == 200 else None
        if v and v < seen.get((reader, owner, name), 0):
            note("back", reader.i, owner.i, name, v, seen[reader, owner, name])
        if v:
            seen[reader, owner, name] = v
        return code, v

    more, libraries = option("more", 0), {}

    def act_more():
        node, r = dice.choice(net.up()), dice.random()
        if r < 0.3:
            off = dice.choice([-300, 300, -3600, 3600, -9 * 3600, 9 * 3600, -30 * 86400, 30 * 86400])
            group = dice.sample(net.up(), dice.randint(1, max(1, (len(net.up()) - 1) // 2)))
            boot = dice.random() < 0.5
            say("clock", [n.i for n in group], off, "at boot" * boot)
            for n in group:
                if boot:
                    n.kill(), n.start()
                step(n, off)
            each(Node.ready, group)
            time.sleep(dice.choice([3, 15]))
            if dice.random() < 0.5:
                each(write, group)
            each(lambda n: step(n, -off), group)
        elif r < 0.55:
            count[0] += 1
            node.batch([key((node.i, "file", i)) for i in range(150)], addresses=[address(count[0])])
            libraries[node] = count[0]
            node.stop(), node.backup(), node.start().ready()
            node.copied = {k: len(w) for k, w in words.items() if k[0] is node}
            say("library", node.i, count[0])
            if dice.random() < 0.5 and len(net.up()) == len(alive):
                count[0] += 1
                node.batch([key((node.i, "file", i)) for i in range(150)], addresses=[address(count[0])])
                libraries[node] = count[0]
                say("library", node.i, count[0], "after the backup")
        elif r < 0.7 and node.nat:
            node.forward()
            node.nat = False
            say("forward", node.i)
        elif r < 0.85 and node is not founder:
            node.kill(), node.wipe()
            node.flags = [node.link]
            node.start().ready()
            libraries.pop(node, None)
            node.__dict__.pop("copied", None)
            for table in words, seen:
                for k in [k for k in table if k[0] is node]:
                    del table[k]
            say("new disk", node.i)

    def act():
        if more and dice.random() < 0.5:
            return act_more()
        node, r = dice.choice(net.up()), dice.random()
        if r < 0.3 and len(alive) < most:
            for _ in range(1 + most // 8):
                newcomer()
        elif r < 0.45:
            node.stop(), node.backup(), node.start().ready()
            node.copied = {k: len(w) for k, w in words.items() if k[0] is node}
            say("backup", node.i)
        elif r < 0.7 and hasattr(node, "copied"):
            node.kill(), node.restore()
            if not node.nat and not (more and node is founder) and len([n for n in holders() if n.process]) > 1 and dice.random() < 0.5:
                node.ip = "198.19.%d.%d" % (node.i, dice.randint(1, 250))
            node.start().ready()
            for k in [k for k in seen if k[0] is node]:
                del seen[k]
            for k, w in words.items():
                if k[0] is node and len(w) != node.copied.get(k, 0):
                    w.append((w[node.copied[k] - 1][0] if k in node.copied else None, "restored", net.minutes))
            say("restore", node.i, node.ip)
        elif r < 0.8:
            node.stop()
            node.program = PRESENT
            node.start().ready()
            say("upgrade", node.i)
        else:
            node.kill(), node.start().ready()
            say("kill", node.i)

    for _ in range(max(2, most // 3)):
        newcomer()
    end = time.time() + option("seconds", 900)
    while time.time() < end:
        for _ in range(5):
            act()
            time.sleep(dice.random() * 4)
        each(write, dice.sample(net.up(), min(4, len(net.up()))))
        each(lambda k: read(dice.choice(net.up()), *k), list(words), 64)
        switch_on([n for n in alive if not n.process])
        say("all on:", [(n.i, "nat" * n.nat) for n in alive])
        time.sleep(70)
        for n in alive:
            c = codes(n)
            if set(c) - {"serving", "few-peers", "overloaded"} - ({"unreachable"} if n.nat else set()) or "few-peers" in c and len(holders()) >= 8:
                note("status", n.i, c)
        for n, answer in zip(alive, each(lambda n: n.find(key(os.urandom(8))), alive)):
            if answer[0] != 404:
                note("absent", n.i, answer)

        def check(job):
            reader, k = job
            w = words[k]
            last = max([i for i, x in enumerate(w) if x[1] is True], default=-1)
            allowed = [x[0] for x in w[max(last, 0):]] + [None] * (last < 0)
            code, v = read(reader, *k)
            if code not in (200, 404) or v not in allowed:
                note("answer", reader.i, k[0].i, k[1], code, v, w)
            elif v and last >= 0 and v not in [x[0] for x in w[last:] if x[1] != "restored"]:
                note("undone", reader.i, k[0].i, k[1], v, w)
        each(check, [(r, k) for k in words if k[0] in alive for r in dice.sample(alive, 2)], 16)
        for n in alive if more else []:
            reader = dice.choice(alive)
            code, peer = reader.call("GET", "/v1/peers/%s?online=true" % n.peer)
            if code != 200 or peer["records"][0].get("online") is not True or n.ip + "/" not in str(peer["records"][0]["addresses"]):
                note("peer", reader.i, n.i, n.ip, code, [(r.get("online"), r["addresses"]) for r in peer.get("records", [])])
            if n in libraries:
                got = collections.Counter(str(a) for a in each(lambda i: addresses(reader.find(key((n.i, "file", i)))), range(0, 150, 3), 8))
                if got != {str([address(libraries[n])]): 50}:
                    note("library", reader.i, n.i, libraries[n], got)
            if n.status().get("unsaved") and len(holders()) >= 8:
                note("unsaved", n.i, n.status()["unsaved"])
        some = dice.sample(alive, min(5, len(alive)))
        for n, answer in zip(some, each(write, some)):
            if not taken(answer) or (answer[0] == 200) != (len(holders()) >= 8):
                note("write", n.i, answer[0], answer[1].get("detail"))
        minutes = dice.choice([0, 20, 60, 540, 540, 900, 1500, 3 * 1440, 20 * 1440])
        later(net, minutes)
        if len(holders()) > 2 and dice.random() < 0.4:
            say("leaves", alive.pop(dice.randrange(more, len(alive))).i)
        on = dice.sample(alive, dice.randint(1, len(alive)))
        for n in alive[1:] if more else []:
            if not n.nat and dice.random() < 0.4:
                n.ip = "198.19.%d.%d" % (n.i, dice.randint(1, 250))
                say("moves", n.i, n.ip)
        switch_on(on)
        say("--- after %d minutes, at %d, on:" % (minutes, net.minutes), [n.i for n in on])
    return bad and str(collections.Counter(bad))


run(main, 3000)
