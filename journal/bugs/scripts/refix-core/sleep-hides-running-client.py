#!/usr/bin/env python3
"""A torrent is provided by hand and announced by a client. The machine sleeps for 41 minutes, and the client announces again.
Readers must be given the client. To save time, the clocks of all nodes jump: only the wall clock of the sleeper, and both of the others.
They begin 41 minutes behind. --router has a real sleep of 155 s and a short lease instead. With --control nothing is provided by hand."""
import sys
sys.dont_write_bytecode = True
sys.path.append(__import__("os").environ["LANTERNWAY_BUGS"] + "/owning")
from owner import *

sys.path.append(__import__("os").environ["LANTERNWAY_BUGS"] + "/network")
from suspend import shift_clocks


def shift(nodes, monotonic, wall):
    each(Node.pause, nodes)
    time.sleep(0.3)
    for n in nodes:
        shift_clocks(n.process.pid, monotonic=monotonic(n), wall=wall)
    each(Node.resume, nodes)


def real_sleep(net, control):
    """The same with no jump: a Routing V1 program's lease of 150 s, and a sleep of 155 s."""
    import base64
    from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
    from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat
    nodes = net.grow(11)
    net.settle()
    owner, reader, k, secret = nodes[10], nodes[5], key("t"), Ed25519PrivateKey.generate()
    b32 = lambda b: "b" + base64.b32encode(b).decode().lower().rstrip("=")
    listener = socket.create_server(("0.0.0.0", 4001))
    payload = {"Keys": [b32(bytes.fromhex("01551220" + k))], "Timestamp": int(time.time() * 1000), "AdvisoryTTL": 150 * 10**9,
               "ID": b32(bytes.fromhex("0172002408011220") + secret.public_key().public_bytes(Encoding.Raw, PublicFormat.Raw)),
               "Addrs": ["/ip4/%s/tcp/4001" % owner.ip]}
    signature = "m" + base64.b64encode(secret.sign(hashlib.sha256(json.dumps(payload).encode()).digest())).decode().rstrip("=")
    control or must(owner.put(k, [address(1)], ttl=86400), "the offer")
    must(owner.call("PUT", "/routing/v1/providers/", {"Providers": [
        {"Schema": "bitswap", "Protocol": "transport-bitswap", "Signature": signature, "Payload": payload}]}), "the provide")
    given = lambda: any("/tcp/4001" in a for a in offered(reader, k, owner) or [])
    wait(given, 20, "the program to be published")
    owner.pause()
    time.sleep(155.3)
    shift_clocks(owner.process.pid, monotonic=-155)
    owner.resume()
    time.sleep(70)
    say("the owner lists", owner.progress([k]))
    if not given():
        return "70 s after waking, with 80 s of the lease left, readers get only %s" % offered(reader, k, owner)


def main(net, control):
    if "--router" in sys.argv:
        return real_sleep(net, control)
    nodes = net.grow(11)
    shift(nodes, lambda n: 0, -41 * 60)
    time.sleep(10)
    net.settle()
    owner, reader, torrent = nodes[10], nodes[5], key("t")[:40]
    client, slept = "/ip4/%s/tcp/6881" % owner.ip, 41 * 60
    control or must(owner.put(torrent, [address(1)], ttl=86400), "the offer")
    announce(owner, torrent)
    wait(lambda: client in (offered(reader, torrent, owner) or []), 30, "the announce to be published")
    time.sleep(3)
    shift(nodes, lambda n: 0 if n is owner else slept, 0)
    time.sleep(5)
    net.settle()
    wait(lambda: owner.put(key("probe"), [address(0)])[0] == 200, 90, "a save after the sleep")
    time.sleep(10)
    say("after waking:", offered(reader, torrent, owner))
    code, body = owner.raw("GET", "/announce?info_hash=%s&peer_id=-XX0000-aaaaaaaaaaaa&port=6881&left=0&uploaded=0&downloaded=0&compact=1"
                           % urllib.parse.quote(bytes.fromhex(torrent)))
    say("the client announces again:", code, body)
    time.sleep(70)
    got = offered(reader, torrent, owner)
    say("70 s later:", got, "; the owner lists", owner.progress([torrent]))
    if client not in (got or []):
        return "70 s after an acknowledged announce, readers get only %s" % got


run(main, 500)
