"""Real clients with unusual settings seed torrents that attach has never seen. Each must be published."""

import urllib.parse

from harness import run, say
from harness.homes import Homes
from harness.programs import QBittorrent, Torrent, Transmission, aria2, found, published, rtorrent
from harness.tools import holds


def main(net, control):
    machine, reader = found(net)
    missing = []

    def expect(*torrents):
        holds(lambda: all(published(reader, machine, t.hash) for t in torrents), 40, 2)
        lacking = [t.name for t in torrents if not published(reader, machine, t.hash)]
        say([t.name for t in torrents], "lacking:", lacking)
        missing.extend(lacking)

    names = "aria2", "aria2-crypto", "aria2-magnet", "rtorrent", "rtorrent-crypto", "rtorrent-clear", "script"
    some = [Torrent(machine, name, seed=name != "aria2-magnet") for name in names]
    aria2(machine, some[0].file, 7001)
    aria2(machine, some[1].file, 7002, "--bt-force-encryption")
    aria2(machine, some[2].magnet, 7003)
    rtorrent(machine, some[3], 7004)
    rtorrent(machine, some[4], 7005, "protocol.encryption.set = allow_incoming,require,require_RC4")
    rtorrent(machine, some[5], 7006, "protocol.encryption.set = none")
    query = dict(info_hash=bytes.fromhex(some[6].hash), port=7007, left=0, downloaded=0, event="started")
    machine.run("curl", "-sS", "-o", "/dev/null", machine.tracker + "?" + urllib.parse.urlencode(query))
    expect(*some)

    ways = {"clear": {"encryption": 0}, "crypto": {"encryption": 2}, "bound": {"bind-address-ipv4": machine.node.ip}}
    for name, settings in ways.items():
        client = Transmission(machine, settings)
        file, magnet = Torrent(machine, "transmission-" + name), Torrent(machine, "transmission-magnet-" + name)
        client.add(file)
        client.call("torrent-add", filename=magnet.magnet)
        expect(file, magnet)
        client.process.kill()
        client.process.wait()

    for i, setting in enumerate(["BTProtocol=UTP", "Encryption=2", "Encryption=1", "AnonymousModeEnabled=true"]):
        client = QBittorrent(machine, setting)
        plain, hybrid = Torrent(machine, f"qbittorrent{i}"), Torrent(machine, f"qbittorrent{i}-hybrid", hybrid=True)
        client.add(plain)
        client.add(hybrid)
        expect(plain, hybrid)
        client.process.kill()
        client.process.wait()
    return missing and f"these are not published: {missing}"


run(main, kind=Homes)
