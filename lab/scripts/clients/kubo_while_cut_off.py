"""A node that is cut off denies nothing to a real Kubo, which takes an unconfirmed provider."""

from harness import run, say, wait
from harness.homes import Homes
from harness.programs import Kubo, Machine, found


def main(net, control):
    machine, other = found(net)
    far, near = Kubo(Machine(other)), Kubo(machine)
    cid = far.run("add", "--quieter", far.machine.write("added", "a file"))
    absent = far.run("add", "--quieter", "--only-hash", far.machine.write("absent", "another file"))
    far.run("routing", "provide", cid, check=False)
    wait(lambda: far.id in near.run("routing", "findprovs", cid), 60, "the provider to be found")
    name = far.run("name", "publish", "--quieter", "--ipns-base=base36", cid)
    net.cut([machine.node])
    for path in "providers/" + cid, "providers/" + absent, "peers/" + far.id, "ipns/" + name:
        kind = "application/vnd.ipfs.ipns-record" if path.startswith("ipns") else "application/json"
        status, body, headers = machine.web(10000 + machine.node.i, "/routing/v1/" + path, Accept=kind)
        say(path[:14], status, headers.get("Lanternway-Unsettled"), headers.get("Retry-After"), body[:300])
        if status == 404 or (status == 200 and b'"Unconfirmed":true' not in body):
            return f"{path} gets {status} {body}"
    if far.id not in near.run("routing", "findprovs", cid, check=False):
        return "Kubo does not take an unconfirmed provider"


run(main, kind=Homes)
