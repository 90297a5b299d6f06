"""find prints the URL that was provided, also if a multiaddr has a space in its path. --control has a dash there."""

import json

from harness import need, run, say


def main(net, control):
    owner, reader = net.grow(10)[-2:]
    net.settle()
    key, name = "ab" * 32, "my-film.mkv" if control else "my%20film.mkv"
    address = "/dns/files.invalid/tcp/443/tls/http/http-path/" + name
    need(owner.command("provide", key, "--address", address)[0] == 0, "provide failed")
    line, shown = reader.command("find", key)[1], json.loads(reader.command("find", key, "--json")[1])["records"][0]
    say(line.strip(), shown["addresses"], shown["urls"])
    is_right = f" https://files.invalid/{name} " in line and shown["addresses"] == [address]
    return not is_right and "it names another file"


run(main)
