#!/usr/bin/env python3
"""Six of ten members come back on old disks, and the good holder is paused while it gives them updates. Their lookups
rightly time out. Then the other three come back on old disks. --control has all nine come back together."""
import sys

sys.dont_write_bytecode = True
from handover import play, run

run(lambda net, control: play(net, control, "late"), 900)
