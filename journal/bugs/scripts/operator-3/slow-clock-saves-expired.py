#!/usr/bin/env python3
"""An owner's clock is 8 minutes slow, which peers accept. It replaces a saved offer by one for once, of 5 minutes.
Then the clock is put right. --control has the right time all along."""
import sys
sys.dont_write_bytecode = True
from common import *


def main(net, control):
    founder = found(net)
    link = founder.invite()
    owner = [join(net, link) for _ in range(11)][0]
    net.settle()
    wait(lambda: owner.put(key(1), [address(1)])[0] == 200, 60, "the first save")
    owner.stop()
    owner.start("--clock-offset=%dm" % (0 if control else -8)).ready()
    time.sleep(8)
    code, answer = owner.put(key(1), [address(2)], 300, False)
    say("PUT:", code, len(answer.get("receipts", [])), "receipts; a reader gets", founder.find(key(1))[0], codes(owner))
    owner.stop()
    switch_on([owner])
    time.sleep(option("after", 65))
    now = [n.find(key(1))[0] for n in (founder, owner)]
    if code == 200 and now != [200, 200]:
        return "with all clocks right, an offer that was saved for 5 minutes gives %s" % now


run(main)
