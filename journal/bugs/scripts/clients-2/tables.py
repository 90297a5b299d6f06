"""What the scripts about tables share. In a case, @A is a public torrent and @P a private one. Of <X/Y>, X is the trigger and Y the control."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.environ["LANTERNWAY_BUGS"] + "/calling")
from common import *


def play(cases):
    def main(net, control):
        nodes, wrong = net.grow(10), []
        net.settle()
        for name, text in cases:
            a, p = key((name, 0))[:40], key((name, 1))[:40]
            text = re.sub("<(.*?)/(.*?)>", r"\2" if control else r"\1", text).replace("@A", a).replace("@P", p)
            code, _, err = command(nodes[4], "provide", "-", text=text)
            found = nodes[5].find(a)[0], nodes[5].find(p)[0]
            if code > 2 or set(found) - {200, 404}:
                raise Setup(err)
            say(name, "- exit code", code, "- another member's lookups of the public and the private torrent:", *found)
            wrong += [name + " (the public torrent is left out)"] * (found[0] == 404) + [name + " (the private torrent is published)"] * (found[1] == 200)
        return "; ".join(wrong)

    run(main, 300)
