"""What is done to a folder overnight leaves a small club working.

There are no liars and no loss. --story names one of STORIES. It also takes --members, --clients, --gone,
--newcomers, --strays, --night=MINUTES and --earlier=PROGRAM.

After the story every node that is on asks, for --seconds, for an absent key and for each owner's record, and one of
them publishes. It fails on a wrong answer at any time, and if the last round has a time-out, or a publish that is
not saved among 8 members or more. With --earlier the club is founded by that program, and upgraded in the night.
With LANTERNWAY it is another program throughout.
"""

import collections
import os
import subprocess
import time

from harness import PROGRAM, Node, address, each, key, need, option, run, say, wait
from harness.clubs import Club, findings, invite, switch_on, word


OVERLAY = "mount -t overlay none -o lowerdir=$D.lower,upperdir=$D.upper,workdir=$D.work $D"
# What is done to each folder D while its node is off.
STORIES = {
    "new": None,
    "restart": "true",
    "kill": "true",
    "rename": "mv $D $D.away && mv $D.away $D",
    "chown": "chown -R 1234:1234 $D && chown -R 0:0 $D",
    "chmod": "chmod -R g+rX $D && chmod -R go-rwx $D",
    "touch": "find $D -exec touch {} +",
    "hard-links": "cp -al $D $D.backup",
    "tidy": "find $D -type f -empty -delete",
    "move": "cp -a $D $D.new && rm -r $D && mv $D.new $D",
    "tmpfs": "chmod -R go-rwx $D && chown -R 0:0 $D",
    "overlay": f"umount $D && {OVERLAY} && chown -R 0:0 $D",
}
MOUNTS = {
    "tmpfs": "mkdir $D && mount -t tmpfs -o mode=700,size=200m none $D",
    "overlay": f"mkdir -m 700 $D $D.lower $D.upper $D.work && {OVERLAY}",
}


def shell(command, folder):
    need(subprocess.run(["sh", "-c", command], env=dict(os.environ, D=folder)).returncode == 0, command)


def outcome(answer, owner=None):
    got = word(answer, owner)
    return (
        "%s %s%s" % (got, answer[1].get("reason", ""), " shown" * bool(answer[1].get("unconfirmed")))
        if got in (503, 504)
        else str(got)
    )


def watch(net, owners, members):
    """Returns what was wrong at any time, or failed in the last round."""
    began, wrong, last, on = time.time(), set(), None, net.up()
    while True:
        at, writer = time.time() - began, on[-1]
        calls = [("absent", n, lambda n=n: outcome(n.find(key(time.time())))) for n in on]
        calls += [
            ("owner " + ("on" if o in on else "off"), n, lambda n=n, o=o: outcome(n.find(key(o.i)), o))
            for i, o in enumerate(owners)
            for n in [on[(i + 1) % len(on)]]
        ]
        calls += [
            (
                "publish",
                writer,
                lambda: (lambda code, a: "findable" if a.get("findable") else str(code))(
                    *writer.put(key(time.time()), [address(1)])
                ),
            )
        ]
        got = collections.Counter(zip([c[0] for c in calls], each(lambda c: c[2](), calls, 64)))
        if got != last:
            say("at %.0f s:" % at, dict(sorted(got.items())), sorted({c for n in on for c in findings(n)}))
        last = got
        wrong |= {
            g
            for g in got
            if g[0].startswith("owner") and g[1] == "404" and (g[0] == "owner on" and at > 60 or net.minutes < 1400)
        }
        good = {"404", "v1", "200"} | ({"findable"} if sum(m in on for m in members) < 8 else set())
        failed = {g for g in got if g[1] not in good}
        if at > option("seconds", 60) or (not failed and at > option("least", 20)):
            return ", ".join(" ".join(g) for g in sorted(wrong | failed))
        time.sleep(3)


def main(net, control):
    story, size = option("story", "restart"), option("members", 1)
    clients = option("clients", int(size == 1))  # A founder times out until a second node has joined.
    for i in range(size + clients) if story in MOUNTS else []:
        shell(MOUNTS[story], os.path.join(net.folder, str(i)))
    members = net.found(size)
    nodes = members + [net.join(invite(members[0]), True) for _ in range(clients)]
    owners = nodes * (len(nodes) > 1)  # A founder publishes nothing before a second node has come.
    each(
        lambda n: wait(
            lambda: (lambda code, a: code == 200 or size < 8 and a.get("findable"))(
                *n.put(key(n.i), [address(1)], 172800)
            ),
            90,
            "a record",
        ),
        owners,
    )
    say("published")
    time.sleep(option("day", 0))
    for night in range(option("nights", 1) if STORIES[story] else 0):
        each(Node.kill if story == "kill" else Node.stop, net.up())
        net.minutes += option("night", 0)
        stay = [
            n
            for n in nodes
            if n
            not in (members[: option("gone", 0)] if option("founder-goes", 0) else members[size - option("gone", 0) :])
        ]
        for n in stay:
            n.program = PROGRAM
            if n.i < option("changed", 1000):
                shell(STORIES[story], n.data)
        switch_on(stay)
        say(len(stay), "are on again")
        night + 1 == option("nights", 1) or watch(net, owners, members)
    if story == "new":
        each(Node.stop, members[size - option("gone", 0) :])
    net.program = PROGRAM
    for _ in range(option("strays", 0)):  # Each begins a community of its own by mistake, and is then given the link.
        link, stray = invite(net.up()[0]), net.new().start("--network", net.file).ready()
        time.sleep(5)
        stray.stop()
        members.append(stray.start(link).ready())
    members += [net.join(invite(net.up()[0])) for _ in range(option("newcomers", 0))]
    return watch(net, owners, members)


run(main, kind=Club)
