"""An update of a name stands, although Kubo's repeat of its names comes while the node is slow.

The node is paused for 16 s, about two minutes after Kubo's start. Meanwhile the user publishes under a new key, and
then updates another name. --control leaves out the pause.
"""

import time

from harness import each, need, run, say, sleep_until
from harness.homes import Homes
from harness.programs import Kubo, Machine, found


def main(net, control):
    machine, reader = found(net)
    kubo, asker = Kubo(machine), Machine(reader)
    began = time.time() + 60  # The first repeat comes after a minute, whatever the settings.
    old, new = [kubo.run("add", "--quieter", machine.write("added", text)) for text in ("old", "new")]
    name = kubo.run("name", "publish", "--quieter", old)
    kubo.run("key", "gen", "another")

    def publish(*words):
        return lambda: say(kubo.run("name", "publish", *words))

    def take(step):
        sleep_until(began + step[0])
        step[1]()

    pause = [] if control else [(50, machine.node.pause), (66, machine.node.resume)]
    each(take, [*pause, (51, publish("--key", "another", old)), (52, publish(new))])
    time.sleep(70)
    path, kind = "/routing/v1/ipns/" + name, "application/vnd.ipfs.ipns-record"
    status, record, _ = asker.web(10000 + reader.i, path, Accept=kind)
    need(status == 200, f"the name does not resolve: {record}")
    if new.encode() not in record:
        return "a minute after the update, the name has its old value"


run(main, kind=Homes)
