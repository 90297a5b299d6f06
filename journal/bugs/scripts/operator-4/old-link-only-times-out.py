#!/usr/bin/env python3
"""A member makes a link under 3bba735. The community upgrades, and one of the seven peers in the link leaves for good.
Days later a newcomer joins by that link, while its maker and five other peers in it are up. --control keeps the peer.
--from=COMMIT names the release of the link, and --to=COMMIT that of the upgrade.
--member uses a member that had joined by the link, and is moved with only its identity, in place of a newcomer."""
from common import *


def main(net, control):
    net.minutes, net.program = -6000, build(net, option("from", "3bba735"))
    use(net.program)
    founder = member(net).start("--network", net.file).ready()
    first = re.search(r"lanternway:\S+", founder.command("invite", "--host", founder.ip)[1])[0]
    maker, *others = [join(net, first) for _ in range(11)]
    net.settle()
    time.sleep(5)
    _, out, err = maker.command("invite")
    link, named = re.search(r"lanternway:\S+", out)[0], [n for n in net.nodes if n.peer in err]
    leaver = next(n for n in others if n in named)
    say("the link names", [n.i for n in named], "and", leaver.i, "stays" if control else "leaves")
    node = join(net, link) if "--member" in sys.argv else member(net)
    staying = [n for n in net.up() if n is not node and (control or n is not leaver)]
    later(net, 5900)
    net.program = build(net, option("to", "HEAD"))
    use(net.program)
    net.settle(switch_on(staying), share=0.7)
    must(maker.put(key("film"), [address(1)]), "the maker's provide")
    if "--member" in sys.argv:
        node.wipe()
    node.start(link).ready()
    end, seen = time.time() + option("watch", 120), collections.Counter()
    while time.time() < end:
        time.sleep(5)
        code, answer = node.find(key("film"))
        if code == 200:
            return None
        seen[code] += 1
    must(founder.find(key("film")), "the founder's lookup")
    say(answer.get("detail"), node.status().get("diagnosis"))
    return "with %d of its link's %d peers up, the node's lookups gave %s, a provide %d, and its status is %s" % (
        len(named) - 1, len(named), dict(seen), node.put(key("own"), [address(2)])[0], codes(node))


run(main, 2400)
