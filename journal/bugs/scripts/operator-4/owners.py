#!/usr/bin/env python3
"""A survey: a node that is not root starts on a folder in which one file is root's, as after a copy or a run with sudo."""
from common import *
def main(net, control):
    founder = found(net); link = founder.invite(); nodes = [join(net, link) for _ in range(10)]; net.settle(); n, other = nodes[-2:]
    os.chmod(net.folder, 0o755); wrap = net.folder + "/as-user"; shutil.copy(PRESENT, net.folder + "/lw")
    open(wrap, "w").write('#!/bin/sh\nexec /usr/bin/setpriv --reuid 1234 --regid 1234 --clear-groups %s/lw "$@"\n' % net.folder); os.chmod(wrap, 0o755)
    def file(name): open(net.folder + "/" + name, "w").write(name); return net.folder + "/" + name
    say(n.command("provide", file("first")), other.put(key(2), [address(2)])[0], n.command("block", other.peer), n.set("p", "v")[0])
    n.stop(); n.backup(); n.program = wrap; names = sorted(os.listdir(n.data)); say(names)
    def state(): return codes(n), [p.get("name", "")[-6:] for p in n.call("GET", "/v1/library")[1].get("publications", [])], "blocked" if n.find(key(2))[0] == 404 else n.find(key(2))[0], len(json.dumps(n.call("GET", "/v1/blocked")[1]))
    for name in names + ["."]:
        for mode in (0o600, 0o644) if name != "." else (0o755,):
            n.restore(); sh("chown -R 1234:1234 %s; cd %s; chown 0:0 %s; chmod %o %s" % (n.data, n.data, name, mode, name)); open(n.data + ".log", "w")
            n.start(); time.sleep(2.5)
            if n.process.poll() is None: say(name, oct(mode), state(), n.command("provide", file("second"))[::2], n.command("block", founder.peer)[::2])
            n.stop(); say(name, oct(mode), [l[-260:] for l in open(n.data + ".log") if "level=INFO" not in l][:3])
            sh("chown -R 1234:1234 %s; chmod -R go= %s" % (n.data, n.data)); n.start().ready(); time.sleep(1); say("   mended", state()); n.stop()
run(main)
