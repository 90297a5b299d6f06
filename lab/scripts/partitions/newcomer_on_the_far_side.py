"""What seven members and a newcomer save beyond a partition is not denied.

A club of 12 is split into five and seven, and one more member joins the seven. The five list too few silent members
for those to have saved a record. With --control the newcomer joins just before the partition.
"""

import time
from collections import Counter

from harness import address, each, key, run, saved, say, wait
from harness.clubs import Club, invite, word


def main(net, control):
    members = net.found(12)
    near, far, newcomer = members[:5], members[5:], net.new()
    time.sleep(20)
    link = invite(far[0])
    if control:
        newcomer.start(link).ready()
        net.settle()
        time.sleep(5)
    net.cut([*far, newcomer])
    if not control:
        newcomer.start(link).ready()
        wait(lambda: newcomer.role() == "serving", 120, "the newcomer to serve")

    answers = Counter()
    for i in range(3):
        time.sleep(25)
        saved(far[1].put(key(i), [address(1)]))
        answers.update(each(lambda n: word(n.find(key(i))), near))
        say("so far the five have got", dict(answers))
    return answers[404] and f"{answers[404]} of {answers.total()} lookups did not find a saved key"


run(main, 400, Club)
