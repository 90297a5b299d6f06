"""A pointer is changed and withdrawn by the name that "pointer set" has printed, or the command fails.

--control gives the label alone.
"""

from harness import need, run


def main(net, control):
    owner, reader, *_ = net.grow(12)
    net.settle()
    code, printed, _ = owner.command("pointer", "set", "release", "1")
    need(code == 0, "the pointer was not set")
    name, broken = printed.split()[1], []
    for words, expected in (("set", "2"), "2\n"), (("withdraw",), ""):
        code = owner.command("pointer", words[0], "release" if control else name, *words[1:])[0]
        if code == 0 and reader.command("pointer", "get", name)[1] != expected:
            broken.append(f'"pointer {words[0]}" has succeeded, and readers get the first value')
    return "; ".join(broken)


run(main)
