#!/usr/bin/env python3
"""Two members. "provide -" is given tables that mark a torrent as private. The other member must not find it.
--control gives the same tables without the trigger."""
import sys
sys.dont_write_bytecode = True
from common import *

CASES = {  # Each has the list and its control. PPP is the private torrent.
    "joined files with byte-order marks": ("\ufeffhash,name,private\nAAA,a,no\n\ufeffhash,private,name\nPPP,yes,", "hash,name,private\nAAA,a,no\nhash,private,name\nPPP,yes,"),
    "a row with only a name, and tabs": ("name\thash\tprivate\nKeys\t\t\na\tAAA\tno\nb\tPPP\tyes", "name\thash\tprivate\nFilms\t\t\na\tAAA\tno\nb\tPPP\tyes"),
    "a row of two words like headings": ("hash,name,private\nAAA,a,no\nmagnet,Title,no\nPPP,b,yes", "hash,name,private\nAAA,a,no\nmagnet,Film,no\nPPP,b,yes"),
    "headings again, one reworded": ("hash,name,private\nAAA,a,no\nhash,name,Private torrent\nPPP,b,yes", "hash,name,private\nAAA,a,no\nhash,name,Private\nPPP,b,yes"),
}


def main(net, control):
    founder = found(net)
    reader = join(net, founder.invite())
    net.settle()
    leaked = []
    for name, lists in CASES.items():
        public, private = key((name, 0))[:40], key((name, 1))[:40]
        done = subprocess.run([net.program, "provide", "-", "--findable", "--address", address(1), "--api", "http://127.0.0.1:10000"],
                              input=lists[control].replace("AAA", public).replace("PPP", private) + "\n", text=True, capture_output=True, timeout=90)
        must(reader.find(public), "the public torrent")
        say(name, "- exit", done.returncode, "- the private one gives", reader.find(private)[0])
        if reader.find(private)[0] == 200:
            leaked.append(name)
    if leaked:
        return "a private torrent was published: " + "; ".join(leaked)


run(main)
