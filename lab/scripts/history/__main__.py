"""Runs real nodes under load and faults, records what clients sent and got, and holds that to the promises."""

import argparse
import random
import sys

from harness import MIX, Net, run, say
from harness.disks import Disk
from harness.homes import Homes

from .breaks import can_fail
from .busy import BusyPlay
from .faults import FAULTS
from .judge import judge
from .play import Play


def names(text: str) -> list[str]:
    return [word for word in text.split(",") if word]


def numbers(text: str) -> list[int]:
    return [int(word) for word in names(text)]


def options() -> argparse.Namespace:
    faults = "faults:\n" + "\n".join(f"  {name:9} {what}" for name, what in FAULTS.items())
    parser = argparse.ArgumentParser(
        "history", description=__doc__, epilog=faults, allow_abbrev=False, formatter_class=argparse.RawTextHelpFormatter
    )

    def add(name: str, default: object, meaning: str) -> None:
        shown = f" (default: {default})" if default else ""
        parser.add_argument(name, default=default, type=type(default), metavar="", help=meaning + shown)

    add("--judge", "", "judges this history, and plays none")
    add("--can-fail", "", "alters this history to show that each rule can fail")
    add("--show", 4, "cases to print of each broken rule")
    add("--only", "", "prints the cases only of rules that begin so")
    add("--out", "", "where to keep the history")
    add("--logs", "", "where to keep the nodes' logs")
    add("--seed", random.randrange(10**7), "fixes the dice, but not the identities or the timing")
    add("--nodes", 50, "honest nodes at first, of which a tenth are behind firewalls")
    default = "kill,old,empty,pause,cut,late,starve,thin,squeeze,loss,wave,exodus,all,move,owners,deaf"
    parser.add_argument("--faults", type=names, default=default, metavar="", help="are played in turn")
    parser.add_argument("--control", action="store_true", help="leaves out the faults and the churn")
    add("--calm", 85, "seconds after each fault")
    add("--churn", 8.0, "seconds between faults of single nodes")
    add("--newcomers", 2, "nodes that join during some faults")
    add("--wave", 0, "nodes that join in a wave, if not half as many again")
    add("--late", 3.0, "see the faults")
    add("--rush", 200, "see the faults")
    add("--night", 2000, "see the faults")
    add("--liars", 20, "percent of the members")
    add("--behave", MIX, "what they do")
    add("--bits", 0, "how many their IDs share with the first popular key")
    add("--loss", 1, "percent of all datagrams")
    add("--blocked", 5, "percent of all pairs")
    add("--rtt", 0, "milliseconds of a round trip")
    add("--cap", 100, "the nodes' upload cap, in kB a second")
    add("--skew", 1.0, "the clocks' greatest error, in seconds")
    parser.add_argument("--mix", type=names, metavar="", help="IP versions for the nodes in turn, such as 46,4,6")
    add("--keys", 200, "keys with one owner")
    parser.add_argument("--ttls", type=numbers, default="30,90,7200,7200", metavar="", help="their lifetimes")
    parser.add_argument("--libraries", type=numbers, default="1300,150", metavar="", help="sizes of owners' lists")
    add("--shelf-ttl", 7200, "the lifetime in those")
    add("--rate", 25, "lookups a second")
    add("--writes", 2.5, "writes a second")
    add("--bulks", 0.2, "lists of lookups a second")
    add("--lights", 1.0, "light clients' lookups a second")
    add("--doors", 6, "one node in so many is a public gateway and tracker; 0 for none, as with --mix")
    add("--watches", 60, "open watches")
    add("--hot", 0, "further lookups a second of one key, of which a tenth are judged")
    add("--crowd", 0, "such lookups without spot checks, of which a quarter are judged")
    add("--hot-key", 0, "which of the three popular keys that is")
    parser.add_argument("--busy", action="store_true", help="makes most reads through one node that has shards")
    add("--busy-program", "", "that node's program")
    add("--background", 600, "its further lookups a second")

    o = parser.parse_args()
    if any(word in ("--logs", "--rtt", "--cap", "--busy-program", "--background") for word in sys.argv):
        parser.error("write options as --name=VALUE")  # The harness reads these itself.
    for name in o.faults:
        if name not in FAULTS or (name in ("renumber", "switch") and not o.mix) or (name == "restart" and not o.busy):
            parser.error(f"{name}: {FAULTS.get(name, 'no such fault')}")
    if o.mix and o.liars:
        parser.error("--mix needs --liars=0")
    o.doors *= not o.mix
    return o


def main() -> None:
    o = options()
    if o.judge or o.can_fail:
        broken = judge(o.judge, o.show, o.only) if o.judge else can_fail(o.can_fail)
        print("BROKEN: " + broken if broken else "as promised")
        sys.exit(bool(broken))

    def script(net: Net, _: bool) -> str:
        say("seed", o.seed)
        net.disk = Disk
        if isinstance(net, Homes):
            net.versions = lambda i: "46" if i < 4 else str(o.mix[i % len(o.mix)])
        play = BusyPlay(net, o) if o.busy else Play(net, o)
        play.play()
        return ", ".join(filter(None, [judge(play.path, o.show, o.only), *play.verdicts()]))

    run(script, 3600 + (o.night if "night" in o.faults else 0), Homes if o.mix else Net)


if __name__ == "__main__":
    main()
