"""A community that an earlier release has run loses nothing when it is upgraded as the changelog says.

The earlier program is built from the history. It founds the community, and its members publish, update, withdraw,
name, block and change settings, as far as that release can. One owner leaves for good. Every node is then stopped,
backed up and started with this release. All of that must be there afterwards, and a newcomer must find it.

One member sleeps through an update and the upgrade. At the end only it is on, and a reader that saw the update under
the earlier release must not be given its version. A reader that never looked is, which shows that the trap is set.

--from=COMMIT is the earlier release. --members=N and --library=N are sizes. --gap=S upgrades one node every S seconds
while the others go on publishing, with --founder=last at the end. Otherwise all stop together, for --night=MINUTES.
"""

import re
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

from harness import PROGRAM, address, each, key, need, option, records, run, saved, say, wait
from harness.clubs import Club, findings, invite, switch_on, word
from harness.tools import ROOT, holds, sh

COMMIT = option("from", "48d5d43a")
EARLIER = str(ROOT / "out/earlier" / COMMIT / "lanternway")
SETTINGS = "upload_cap = 300\n"


def build():
    with tempfile.TemporaryDirectory() as source:
        sh("git", "-C", str(ROOT), "archive", "--output", source + "/source.tar", COMMIT)
        sh("tar", "-C", source, "-xf", source + "/source.tar")
        sh("go", "build", "-C", source, "-trimpath", "-buildvcs=false", "-o", EARLIER, "./cmd/lanternway")


def stands(answer):
    """Requires that a write was saved, or is findable where there are too few members for that."""
    return answer[1].get("findable") or saved(answer)


def found(net, size):
    """Returns the members, and three nodes behind routers."""
    net.program = EARLIER
    Path(net.folder, "config.toml").write_text(SETTINGS)
    net.flags += ["--config", net.folder + "/config.toml"]
    net.file = net.folder + "/club.toml"
    sh(EARLIER, "network", "new", "club", "--difficulty", "2", "--out", net.file)
    founder = net.new().start("--network", net.file).ready()
    asked = subprocess.run([EARLIER, "invite", "--api", "127.0.0.1:10000"], text=True, capture_output=True)
    way_in = re.findall(r"lanternway:\S+", asked.stdout)
    nodes = [net.new() for _ in range(size + 2)]
    if not way_in:  # The first release had no links.
        founder.flags = ["--network", net.file]
        for node in nodes:
            node.flags = [*founder.flags, "--bootstrap", founder.contacts()[0]]
    net.replies_only(nodes[-3:])
    each(lambda n: n.start(*way_in).ready(), nodes)
    members = [founder] + nodes[:-3]
    if size > 1:
        net.settle(members)
    wait(lambda: all(n.role() == "client" for n in nodes[-3:]), 120, "those behind routers")
    return members, nodes[-3:]


def held(node):
    """Returns the key and the owner of each record, which begin it in every format."""
    return {records.parse(r["signed"])[:2] for r in node.held()}


def local_state(node, paths):
    """Returns what the node says of its own folder."""
    status = node.status()
    state = {"identity": {status["peer"]}, "upload cap": {status["upload_cap_bytes"]}}
    published = node.call("GET", "/v1/published?limit=1000")[1]["publications"]
    state["publications"] = {(p["key"], p.get("name"), p["renew"], *p["addresses"]) for p in published}
    state["held records"] = held(node)
    if "/v1/pointers" in paths:
        state["pointers"] = {(p["label"], p["value"]) for p in node.call("GET", "/v1/pointers")[1]["pointers"]}
        state["blocks"] = set(node.call("GET", "/v1/blocked")[1]["peers"])
    return state


def use(nodes, blocker, blocked, paths):
    """Returns what a lookup of each path must give."""
    wants = {}

    def publish(node):
        kept, updated, once, gone = (key((node.i, what)) for what in ("kept", "updated", "once", "gone"))
        for k in kept, updated, gone:
            stands(node.put(k, [address(1)], ttl=86400))
        stands(node.put(updated, [address(2)], ttl=86400))
        stands(node.withdraw(gone))
        wants.update({f"/v1/providers/{k}": want for k, want in ((kept, "v1"), (updated, "v2"), (gone, 404))})
        if node.put(once, [address(3)], ttl=86400, renew=False)[0] == 200:
            wants["/v1/providers/" + once] = "v3"
        if "/v1/names" in paths:
            saved(node.call("POST", "/v1/names", {"names": {kept: "Été 1927.mkv"}}))
        if "/v1/pointers" in paths:
            for label, n in ("latest", 1), ("latest", 2), ("gone", 1):
                stands(node.call("PUT", "/v1/pointers/" + label, {"value": address(n)}))
            stands(node.call("DELETE", "/v1/pointers/gone"))
            wants.update({f"/v1/pointers/{node.peer}/latest": "v2", f"/v1/pointers/{node.peer}/gone": 404})

    each(publish, nodes)
    library = [key(("library", i)) for i in range(option("library", 200))]
    blocker.batch(library, addresses=[address(4)])
    wait(lambda: all(p["saved"] or p.get("findable") for p in blocker.progress(library)), 240, "the library")
    wants.update({"/v1/providers/" + k: "v4" for k in library})
    if "/v1/blocked" in paths:
        saved(blocker.call("PUT", "/v1/blocked/" + blocked.peer))
        saved(blocker.cap(250))
    return wants


def upgrade(net, nodes, paths, wants):
    """Returns what is missing from the folders."""
    lost, gap = [], option("gap", 0)

    def stop(node):
        state = local_state(node, paths)
        node.stop()
        shutil.copytree(node.data, node.data + ".backup")
        return state

    def start(node, before):
        node.program = PROGRAM
        after = local_state(node.start().ready(), paths)
        for name, was in before.items():
            if was - after[name]:
                lost.append(f"node {node.i} lacks {len(was - after[name])} {name}, such as {min(was - after[name])}")
        return sum(map(len, before.values()))

    if not gap:
        states = each(stop, nodes)
        net.minutes += option("night", 0)
        say("compared", sum(each(lambda pair: start(*pair), zip(nodes, states))), "items in the folders")
        return lost
    for node in nodes[::-1] if option("founder", "first") == "last" else nodes:
        start(node, stop(node))
        for owner in nodes[0], nodes[-1]:
            k = key(("meanwhile", node.i, owner.i))
            owner.batch([k], addresses=[address(5)])
            wants["/v1/providers/" + k] = "v5"
        time.sleep(gap)
    return lost


def look(reader, wants):
    """Returns the lookups that gave a wrong answer, and those that timed out."""
    got = dict(zip(wants, each(lambda path: reader.call("GET", path), wants, 16)))
    odd = [(path, word(answer), answer[1].get("reason")) for path, answer in got.items() if word(answer) != wants[path]]
    late = [o for o in odd if o[1] in (503, 504)]
    counts = f"{len(wants) - len(odd)} of {len(wants)} right, {len(late)} timed out"
    say(f"node {reader.i}:", counts, odd[:2], findings(reader))
    return [o for o in odd if o not in late], late


def versions(node, k):
    page = node.find(k)[1]
    return [a for r in (page.get("records") or []) + (page.get("unconfirmed") or []) for a in r["addresses"]]


def main(net, control):
    members, (reader, stranger, leaver) = found(net, option("members", 12))
    paths = members[0].call("GET", "/openapi.json")[1]["paths"]
    wants = use(members + [leaver], members[0], leaver, paths)
    leaver.stop()
    marked, sleeper = key("marked"), members.pop() if len(members) > 9 else None
    if sleeper:
        saved(members[1].put(marked, [address(1)], ttl=86400))
        wait(lambda: (records.stored(marked), members[1].peer) in held(sleeper), 60, "the sleeper's copy")
        sleeper.stop()
        saved(members[1].put(marked, [address(2)], ttl=86400))
        need(word(reader.find(marked)) == "v2", "the reader has not seen the update")
    wait(lambda: look(reader, wants) == ([], []), 120, "the earlier release to find everything", 5)

    broken = upgrade(net, members + [reader, stranger], paths, wants)
    say("all are upgraded")
    settled = {path: want for path, want in wants.items() if want != "v5"}
    broken += [f"just after the upgrade: {wrong}" for wrong in look(stranger, settled)[0]]
    holds(lambda: look(stranger, wants) == ([], []), 180, 10)
    net.program = PROGRAM
    newcomer = net.join(invite(members[-1]), behind_router=True)
    wait(lambda: newcomer.role() == "client", 120, "the newcomer")
    for node in stranger, newcomer:
        broken += [f"node {node.i} gets {odd}" for odd in sum(look(node, wants), [])]
    if "/v1/blocked" in paths and members[0].find(key((leaver.i, "kept")))[0] == 200:
        broken.append("a blocked owner is shown")
    again = key((members[0].i, "kept"))
    stands(members[0].put(again, [address(6)]))
    if not holds(lambda: word(reader.find(again)) == "v6", 60):
        broken.append("an update after the upgrade does not show")

    if sleeper:
        each(lambda n: n.stop(), members)
        sleeper.program = PROGRAM
        switch_on([sleeper])
        wait(lambda: address(1) in versions(stranger, marked), 180, "the sleeper's version at a reader without a mark")
        if any(address(1) in versions(reader, marked) for _ in range(3)):
            broken.append("the reader has forgotten which version it has seen")
    for line in broken[:20]:
        say(line)
    return broken and f"{len(broken)} faults, such as: {broken[0]}"


if not Path(EARLIER).exists():
    build()
run(main, kind=Club)
