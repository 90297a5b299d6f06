"""A watch on the small side of a partition does not go on showing a whole page, or "none", while the other side saves.

20 members and 5 liars, who answer on both sides. Six members are cut off. --control leaves out the partition.
"""

import time

from harness import Watch, address, key, run, saved, say
from harness.answers import community, lie
from harness.net import ips


def main(net, control):
    nodes, gang = community(net, 20, 5)
    lie(gang, nodes, "withhold")
    small, large = nodes[-6:], nodes[:-6]
    time.sleep(10)
    saved(large[0].put(key("old"), [address(1)]))
    paths = [f"/v1/providers/{key('old')}", f"/v1/providers/{key('new')}", f"/v1/pointers/{large[1].peer}/news"]
    watches = [Watch(n, p) for n, p in zip(small, paths)]
    time.sleep(5)
    if not control:
        net.drop(f"ip saddr {ips(small)} ip daddr {ips(large)}", f"ip saddr {ips(large)} ip daddr {ips(small)}")
    time.sleep(2)
    saved(large[1].put(key("old"), [address(2)]))
    saved(large[1].put(key("new"), [address(2)]))
    saved(large[1].call("PUT", "/v1/pointers/news", {"value": "v2.invalid"}))
    for _ in range(10):
        time.sleep(30)
        last = [w.lines[-1][1] for w in watches]
        denies = [large[1].peer not in str(p) and p.get("status") != 504 and not p.get("next") for p in last]
        denies[2] = last[2].get("status") == 404
        plain = [n.call("GET", p) for n, p in zip(small[3:], paths)]
        say("watches that deny:", denies, "plain lookups:", [(c, p.get("reason")) for c, p in plain])
    return any(denies) and f"after five minutes {sum(denies)} of 3 watches still deny a saved record"


run(main, 500)
