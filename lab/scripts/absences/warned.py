"""Members who do not know who is missing do not outvote the one who does.

Eight members of a club save a new key and an update in the evening. In the morning they are off, and the founder knows
that. Two others are on, who do not. All three must leave both keys unsettled. The two are, by --story:
  restart     newcomers, who have taken on the founder's doubt and then restart together with it
  pause       such newcomers, of whom one is paused for 8 s together with the founder
  travellers  members who have been off since before the eight joined
  emptied     members who come back at the same time with only their identities
--control leaves out the restart, the pause, the early departure or the loss of the disks. The order of the first
replies matters, so a story may need --rtt=60 and a few runs.
"""

import time

from harness import Node, address, each, key, need, option, run, saved, say, wait
from harness.clubs import Club, invite, switch_on, word

ADDED, UPDATED, LIFETIME = key("added"), key("updated"), 48 * 3600


def night(net):
    each(Node.stop, net.nodes)
    net.minutes += 300


def ask(readers):
    answers = each(lambda n: (word(n.find(ADDED)), word(n.find(UPDATED))), readers)
    say("for the new key and the updated one, the readers get", answers)
    return answers


def main(net, control):
    story = option("story", "restart")
    need(story in ("restart", "pause", "travellers", "emptied"), "no such story")
    founder, *others = net.found(3 if story in ("travellers", "emptied") else 1)
    link = invite(founder)
    if story == "travellers" and not control:
        time.sleep(5)
        each(Node.stop, others)
    evening = [net.join(link) for _ in range(8)]
    net.settle()
    link = invite(founder)
    owner = evening[1]
    saved(owner.put(UPDATED, [address(1)], LIFETIME))
    time.sleep(15)

    night(net)
    net.settle(switch_on(evening), share=0.5)
    wait(lambda: owner.put(ADDED, [address(1)], LIFETIME)[0] == 200, 90, "the evening's members to save")
    saved(owner.put(UPDATED, [address(2)], LIFETIME))

    night(net)
    switch_on([founder] if story == "travellers" else [founder, *others])
    time.sleep(12)
    if story in ("restart", "pause"):
        for _ in range(2):
            others.append(net.join(link))
            time.sleep(12)
        need(set(ask(net.up())) == {(504, 504)}, "the three are not in doubt to begin with")

    if story == "travellers":
        switch_on(others)
    elif story == "emptied":
        each(Node.stop, others)
        for node in [] if control else others:
            node.disk.wipe()
        each(lambda n: n.start(link).ready(), others)
    elif story == "restart" and not control:
        each(Node.stop, [founder, *others])
        switch_on([founder, *others])
    elif story == "pause" and not control:
        each(Node.pause, [founder, others[0]])
        time.sleep(8)
        each(Node.resume, [founder, others[0]])

    answers = []
    for _ in range(3):
        time.sleep(12)
        answers += ask(net.up())
    denied, stale = sum(404 in pair for pair in answers), sum(pair[1] == "v1" for pair in answers)
    return (denied or stale) and f"of {len(answers)} times, {denied} gave not-found and {stale} the version before"


run(main, 400, Club)
