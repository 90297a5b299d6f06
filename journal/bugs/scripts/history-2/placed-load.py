#!/usr/bin/env python3
"""A probe: checked/load.py with all its rules, but the liars' IDs share --bits with the first popular key, and so with a part of each library."""
import os, sys
sys.dont_write_bytecode = True
sys.path.append(os.environ["LANTERNWAY_BUGS"] + "/checked")
import load
from common import lib

mint = lib.Gang.mint
lib.Gang.mint = lambda gang, n: mint(gang, n, key=lib.key("big0"), bits=lib.option("bits", 4))
lib.run(lambda net, control: load.Play(net).play(control), 3600)
