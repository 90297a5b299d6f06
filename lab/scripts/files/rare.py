"""rare counts each provider once, and takes 64 digits for a torrent's version 2 info hash where find does.

--control gives only the first 40 digits, and offers both keys of a hybrid torrent at one address.
"""

from harness import address, key, run, saved


def main(net, control):
    owner, reader, *_ = net.grow(12)
    net.settle()
    for digits, port in (key(1), 1), (key(2), 1), (key(3), 1 if control else 2):
        saved(owner.put(digits[:40], [address(port)]))
    hybrid, broken = f"magnet:?xt=urn:btih:{key(2)[:40]}&xt=urn:btmh:1220{key(3)}", []
    for kind, what in ("version 2", key(1)[: 40 if control else 64]), ("hybrid", hybrid):
        line = reader.command("rare", what, "--max-online=5")[1]
        if "  1 online" not in line:
            broken.append(f"a {kind} torrent with one provider is listed as {line.split(None, 1)[1:]}")
    return "; ".join(broken)


run(main)
