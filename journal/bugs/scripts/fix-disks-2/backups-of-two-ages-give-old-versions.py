#!/usr/bin/env python3
"""An owner updates its keys twice. Eight members come back on disks from before both updates, and the good holder is paused
while it gives them the updates. The ninth then comes back on a disk from between the two. --control has all nine disks of one age."""
import sys

sys.dont_write_bytecode = True
from handover import play, run

run(lambda net, control: play(net, control, "rounds"), 900)
