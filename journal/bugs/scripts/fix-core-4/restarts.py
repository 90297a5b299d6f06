#!/usr/bin/env python3
"""A survey. A lone founder restarts, changes address while it runs and restarts again, and meets a network file that it cannot read."""
from common import *
def main(net, control):
    net.minutes, net.program = 0, PRESENT
    f = host(net, "4").start("--network", net.file).ready()
    def look(what):
        t = time.time(); a = f.find(key(9))[0]; say(what, a, round(time.time() - t, 1), f.find(key(1))[1].get("next"), codes(f))
    look("first start"); f.put(key(1), [address(1)], 86400)
    for how in Node.stop, Node.kill:
        how(f); f.start().ready(); look(how.__name__)
    f.have(""); time.sleep(6); f.ip = ip(50); f.have("4"); time.sleep(12); look("moved while running")
    f.kill(); f.start().ready(); look("then killed")
    f.pause(); f.have(""); f.ip = ip(51); f.have("4"); time.sleep(20); f.resume(); time.sleep(12); look("moved in a pause")
    f.stop(); f.start().ready(); look("then stopped")
    f.have("46"); time.sleep(12); f.have("6"); time.sleep(12); f.stop(); f.have("46"); f.start().ready(); look("lost IPv4 before the stop")
    f.stop(); f.have("4"); f.start().ready(); time.sleep(8); f.stop(); f.have("6"); f.start().ready(); time.sleep(3); f.have("46"); time.sleep(12); look("IPv6 came first")
    f.stop(); path = f.data + "/network.toml"; text = open(path).read(); os.remove(path); os.mkdir(path)
    say("folder in its place", f.start("--network", net.file).process.wait(10), open(net.folder + "/0.log").read()[-150:])
    os.rmdir(path); open(path, "w").write(text[:30]); f.start("--network", net.file).ready(); say("damaged: starts")
run(main)
