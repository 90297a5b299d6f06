#!/usr/bin/env python3
"""Gives 'provide' inputs that 664b5929 read rightly. The control has each without its trigger. --only=WORD takes the cases with that word in their names."""
import sys
sys.dont_write_bytecode = True
sys.path.insert(0, __import__("os").environ["LANTERNWAY_BUGS"] + "/calling")
from common import *


# The name, the input, the control's input, and the keys that must be published, with their names if those matter.
LINK = "magnet:?xt=urn:btih:@A&dn=film"
CASES = [
    ("comment: a row", "@A;film;1GB\n;@B;not for sharing\n", "@A;film;1GB\n#@B;not for sharing\n", {"@A": None}),
    ("comment: a key", "@A ; holiday\n;@B\n@C\n", "@A\n;@B\n@C\n", {"@A": None, "@C": None}),
    ("json: lines", '{"@A":\n{"name":"x"},\n"@B":\n{"name":"y"}}', '{"@A": {"name":"x"},\n"@B":\n{"name":"y"}}', {"@A": None, "@B": None}),
    ("json: rows", '{"torrents":[{"hash":"@A"},\n{"hash":"@B"}]}', '{"torrents":[{"hash":"@A"}, {"hash":"@B"}]}', {"@A": None, "@B": None}),
    ("json: title", '{"title":"Film","torrents":[{"hash":"@A"}]}', '{"title":"Film","hashes":[{"hash":"@A"}]}', {"@A": "Film"}),
    ("json: result", '{"hash":"@A","result":{"ok":true}}', '{"hash":"@A","outcome":{"ok":true}}', {"@A": None}),
    ("public: spaces", "Hash  Name  Private\n@A  My holiday film  No\n", "Hash  Name  Private\n@A  film  No\n", {"@A": None}),
    ("public: comma", "hash,private,name\n@A,no,Me, myself and I\n", "hash,private,name\n@A,no,Me and I\n", {"@A": None}),
    ("link: mail", LINK + "<" + LINK + ">", "<" + LINK + ">", {"@A": None}),
    ("link: name", LINK + " @B", LINK + "%20@B", {"@A": None}),
]


def main(net, control):
    node, wrong = net.grow(10)[4], []
    net.settle()
    for name, text, harmless, want in [c for c in CASES if option("only", "") in c[0]]:
        marks = {key((name, m))[:40]: m for m in ("@A", "@B", "@C")}
        text = harmless if control else text
        for k, mark in marks.items():
            text = text.replace(mark, k)
        code, _, err = command(node, "provide", "-", text=text)
        if code > 2:
            raise Setup(err)
        got = {marks[p["key"]]: p.get("name") for p in node.call("GET", "/v1/library?limit=1000")[1]["publications"] if p["key"] in marks}
        right = code == 0 and got.keys() == want.keys() and all(got[m] == n for m, n in want.items() if n)
        say(name, "- exit code", code, got, "" if right else "WRONG")
        wrong += [] if right else [name]
    return "; ".join(wrong)


run(main, 300)
