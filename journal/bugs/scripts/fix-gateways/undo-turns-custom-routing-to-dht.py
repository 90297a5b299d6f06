#!/usr/bin/env python3
"""C32: a Kubo that has a router of the user's own is attached and detached. Its daemon never runs.

The control's Routing.Type is "none".
"""
import sys; sys.dont_write_bytecode = True
from home import *


def story(w):
    found(w)
    ipfs = lambda *args: w.run(KUBO, *args).stdout
    ipfs("init", "--profile=test")
    ipfs("config", "Addresses.API", "/ip4/127.0.0.1/tcp/5001")
    methods = {m: {"RouterName": "mine"} for m in ("find-providers", "find-peers", "provide", "get-ipns", "put-ipns")}
    own = {"Type": "custom", "Routers": {"mine": {"Type": "http", "Parameters": {"Endpoint": "http://127.0.0.1:8190"}}}, "Methods": methods}
    ipfs("config", "--json", "Routing", json.dumps({"Type": "none"} if CONTROL else own))
    before = ipfs("config", "Routing.Type").strip()
    for flags in ((), ("--undo",)):
        say(w.run(PROGRAM, "attach", "kubo", "--ipfs", KUBO, *flags).stdout)
    after = ipfs("config", "Routing.Type").strip()
    if after != before:
        return f"Routing.Type was {before}, and is {after} after --undo"


main(story)
