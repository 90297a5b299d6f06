#!/usr/bin/env python3
"""Tables whose row B is marked private and has one cell more than the headings. The control's rows lack that cell."""
import sys
sys.dont_write_bytecode = True
sys.path.insert(0, __import__("os").environ["LANTERNWAY_BUGS"] + "/calling")
from common import *

CASES = [  # What is between angle brackets is the trigger.
    ("a delimiter ends each row", "hash,name,private\n@A,film,no<,>\n@B,ours,yes<,>\n"),
    ("the same with semicolons", "hash;name;private\n@A;film;0<;>\n@B;ours;1<;>\n"),
    ("a comma in the tags", "hash,tags,seeds,private,name\n@A,film,3,no,film\n@B,film<, old>,0,yes,ours\n"),
    ("a decimal comma", "hash,name,private,ratio\n@A,film,no,2\n@B,ours,yes,0<,5>\n"),
    ("an empty name", "Hash  Name  Private\n@A  film  No\n@B  " + ("ours" if "--control" in sys.argv else "    ") + "  Yes\n"),
]


def main(net, control):
    nodes, wrong = net.grow(10), []
    net.settle()
    for name, text in CASES:
        a, b = key((name, 0))[:40], key((name, 1))[:40]
        text = re.sub("<(.*?)>", "" if control else r"\1", text).replace("@A", a).replace("@B", b)
        code, _, err = command(nodes[4], "provide", "-", text=text)
        if code > 2 or nodes[5].find(a)[0] != 200:
            raise Setup(err)
        say(name, "- exit code", code, "and another member's lookup of the private torrent:", found := nodes[5].find(b)[0])
        wrong += [name] * (found == 200)
    return wrong and "a private torrent is published: " + "; ".join(wrong)


run(main, 300)
