#!/usr/bin/env python3
"""Announces, stops, provides and names in a VPN that comes and goes, while the node and members are killed and paused.

Checks that no record is read with the home's address, and that each key's last acknowledged word stands in the end.
"""
import sys; sys.dont_write_bytecode = True
import random, threading
from home import *


def story(w):
    found(w, members=12, before=lambda: setattr(w, "tunnel", vpn(w).take_all()))
    seen_at(w, EXIT_IP)
    dice, last, names, wrong, counts = random.Random(int(os.environ.get("SEED", 1))), {}, {}, [], {"calls": 0, "reads": 0}
    torrents, own, end = [os.urandom(20).hex() for _ in range(150)], [Name() for _ in range(10)], time.time() + 270

    def torrent():
        key, event = random.choice(torrents), random.choice(("started", "started", "stopped"))
        last[key] = None
        reply = announce(key, 6881, event, want=0)
        if reply.startswith(b"d") and b"failure" not in reply and b"warning" not in reply:
            last[key] = event == "started"

    def file():
        cid = random_cid()
        last[cid] = None
        last[cid] = signed_provide([cid]) == 200 or None

    def name():
        n, sequence = random.choice(own), time.time_ns() // 10**6
        if n.put(n.record(f"/ipfs/v{sequence}v", sequence))[0] == 200:
            names[n.id] = sequence

    def read():
        key = random.choice(list(last) or torrents)
        if HOME_IP.encode() in get(w, f"/v1/providers/{key}?online=true")[1]:
            wrong.append(f"{key} has the home's address at {time.time() - BEGAN:.0f} s")

    def repeat(call):
        while time.time() < end:
            try:
                call()
                counts["reads" if call is read else "calls"] += 1
            except OSError:
                pass
            time.sleep(0.05 if call is read else 0.4)

    announce(torrents[0], 6881, "started", want=0)
    need("the reader sees addresses", lambda: EXIT_IP.encode() in get(w, f"/v1/providers/{torrents[0]}?online=true")[1])
    threads = [threading.Thread(target=repeat, args=(call,), daemon=True) for call in (torrent, file, name, read)]
    for t in threads:
        t.start()
    up = True
    while time.time() < end:
        time.sleep(dice.uniform(3, 22))
        fault, i = dice.choice(("vpn", "vpn", "vpn", "kill", "kill", "member", "pause", "cut")), dice.randint(3, 12)
        say(fault, "with the VPN up" if up else "with the VPN down")
        if fault == "vpn":
            w.tunnel.drop() if up else w.tunnel.link("tun0").take_all()
            up = not up
        elif fault == "kill":
            w.stop(w.node, signal.SIGKILL)
            w.start_node()
        elif fault == "member":
            w.stop(w.members[i], signal.SIGKILL)
            w.members[i] = w.start(*w.commands[i])
        elif fault == "cut":
            w.sh(f"ip route add blackhole 198.18.{i}.1; sleep 8; ip route del blackhole 198.18.{i}.1", w.outside)
        else:
            w.node.send_signal(signal.SIGSTOP)
            time.sleep(8)
            w.node.send_signal(signal.SIGCONT)
    if not up:
        w.tunnel.link("tun0").take_all()
    for t in threads:
        t.join()
    time.sleep(100)
    for key, word in last.items():
        if word is not None and is_at(w, key, EXIT_IP) != word:
            wrong.append(f"{key} should be {'there' if word else 'gone'}: {w.addresses(key)}")
    for id, sequence in names.items():
        body = settled(w, "/routing/v1/ipns/" + id, accept=IPNS)
        if int(body.partition(b"/ipfs/v")[2].partition(b"v")[0] or 0) < sequence:
            wrong.append(f"{id} is older than {sequence}")
    say(counts, sum(word is not None for word in last.values()), "keys and", len(names), "names checked", programs(w))
    return wrong and f"{len(wrong)} faults: {wrong[:8]}"


main(story)
