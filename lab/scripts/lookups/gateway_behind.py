"""A verifying client does not call a page whole that lacks a live owner, when an honest gateway is some seconds behind.

The client sees an update through one gateway, and then asks another, which still gives its answer from before.
--control leaves out the first of those lookups.
"""

from harness import address, key, need, run, saved


def main(net, control):
    nodes = [net.new() for _ in range(12)]
    for node in nodes[3:5]:
        node.flags += ["--gateway", f"{node.ip}:8443"]
    net.grow(nodes)
    net.settle()
    link, (fresh, behind) = nodes[0].command("invite")[1].split()[0], nodes[3:5]

    def find(folder, gateway):
        code, answers, errors = net.light(link, folder, "find", key(1), f"--via=http://{gateway.ip}:8443")
        need(code in (0, 3), errors)
        return code, answers[0]

    for owner in nodes[5:7]:
        saved(owner.put(key(1), [address(1)]))
    find("another", behind)
    saved(nodes[5].put(key(1), [address(2)]))
    if not control:
        find("reader", fresh)
    code, answer = find("reader", behind)
    is_whole = code == 0 and not answer["next"]
    return is_whole and len(answer["records"]) < 2 and "a settled page without a cursor has one of two live owners"


run(main)
