#!/usr/bin/env python3
"""Probes, and not finds. Each follows one piece of the guides, and prints what comes of it. Choose with --probe=NAME."""
import os, sys
sys.dont_write_bytecode = True
if os.environ.get("LANTERNWAY_TEST_INSIDE") != "1":
    os.execvpe("unshare", ["unshare", "-mn", sys.executable] + sys.argv, dict(os.environ, LANTERNWAY_TEST_INSIDE="1"))
from common import *


def community(net, n, nats=0):
    founder = found(net)
    net.link = founder.invite()
    for _ in range(n - 1):
        join(net, net.link)
    clients = [join(net, net.link, True) for _ in range(nats)]
    net.settle(net.nodes[:n])
    for m in net.nodes:
        wait(lambda: taken(m.put(key(m.i), [address(m.i)], 86400)), 60, "an offer")
    time.sleep(15)
    return founder


def look(net, what, *pauses):
    def one(n):
        put = n.put(key(os.urandom(8)), [address(0)])
        return (n.i, codes(n), n.raw("GET", "/healthz")[0], "absent", n.find(key(os.urandom(8)))[0], "put", put[0], taken(put) or put[1].get("detail"),
                "unsaved", n.status().get("unsaved"), each(lambda m: n.find(key(m.i))[0], net.nodes[:10]))
    for pause in pauses:
        time.sleep(pause)
        say(what, *["\n    %s" % (r,) for r in each(one, net.up()[:3] + net.up()[3:][-2:])])


def new_identity(net):
    founder = community(net, 1, 2)
    founder.kill(), founder.wipe(), founder.start("--network", net.file).ready()
    founder.put(key(0), [address(0)])
    look(net, "identity alone", 40)
    founder.stop(), os.remove(founder.data + "/identity.toml"), founder.start().ready()
    link = founder.invite()
    for n in net.nodes[1:]:
        n.stop(), n.start(link).ready()
    look(net, "advice followed", 40, 100, 200)


def no_backup(net):
    community(net, option("members", 2), 1)
    n = net.nodes[1]
    for _ in range(2):
        n.kill(), shutil.rmtree(n.data), n.start(net.nodes[0].invite()).ready()
        look(net, "joined anew", 70)


def full_disk(net):
    community(net, 9)
    n = net.nodes[1]
    n.batch([key(("f", i)) for i in range(3000)], addresses=[address(1)])
    wait(lambda: not n.status()["unsaved"], 200, "library")
    n.stop(), n.backup(), shutil.rmtree(n.data), os.mkdir(n.data)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=20m,mode=700", "none", n.data], check=True)
    subprocess.run("cp -a %s.old/. %s; cat /dev/zero > %s/filler" % ((n.data,) * 3), shell=True)
    later(net, 25 * 60)
    n.program = PRESENT
    switch_on(net.nodes)
    look(net, "full", 40)
    os.remove(n.data + "/filler")
    look(net, "freed", 70, 60)
    say(collections.Counter(each(lambda i: net.nodes[0].find(key(("f", i)))[0], range(3000), 4)))


def full_founder(net):
    net.minutes, net.program = 0, build(net, option("commit", "HEAD"))
    n = member(net)
    os.mkdir(n.data)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=%dk,mode=700" % option("room", 12), "none", n.data], check=True)
    n.start("--network", net.file)
    time.sleep(5)
    say(codes(n))
    n.stop()
    subprocess.run(["mount", "-o", "remount,size=20m", n.data], check=True)
    n.start("--network", net.file).ready()
    join(net, n.invite())
    look(net, "freed", 40)


def last_goes(net):
    """The founder leaves for good, and a member behind a router later forwards its port."""
    founder = community(net, 2, 2)
    founder.stop()
    later(net, 600)
    switch_on(net.nodes[1:])
    look(net, "founder gone", 50)
    net.nodes[2].forward()
    look(net, "forwarded", 130)
    join(net, net.nodes[3].invite())
    look(net, "newcomer", 40)
    later(net, 600)
    switch_on(net.nodes[2:])
    look(net, "second gone", 50)


def night_newcomer(net):
    """A newcomer takes a link from the day, and starts while most are off."""
    founder = community(net, option("members", 20), 1)
    link = net.nodes[-1].invite()
    later(net, 120)
    switch_on(net.nodes[:option("on", 9)])
    time.sleep(10)
    join(net, link)
    look(net, "night", 60, 100)
    switch_on([n for n in net.nodes if not n.process])
    look(net, "morning", 70)


def grow(net):
    founder = community(net, 1, 1)
    files = [key(("f", i)) for i in range(500)]
    founder.batch(files, addresses=[address(1)])
    net.nodes[1].batch(files, addresses=[address(2)], renew=False)
    for size in range(2, 31):
        n = join(net, net.nodes[-1].invite())
        time.sleep(40 if size == 8 else 8)
        say(size, codes(n), founder.saved(files), net.nodes[1].saved(files), collections.Counter(len(addresses(n.find(k))) for k in files[::25]),
            n.find(key("none"))[0], n.put(key(n.i), [address(1)])[0])


def raised(net):
    founder = community(net, 3, 1)
    say(subprocess.run([net.program, "network", "raise", net.file, "8"], capture_output=True, text=True))
    founder.stop(), founder.start("--network", net.file).ready()
    time.sleep(10)
    link = founder.invite()
    net.nodes[1].stop(), net.nodes[1].backup(), net.nodes[1].start(link).ready()
    later(net, 15 * 1440)
    switch_on(net.nodes)
    look(net, "after the date", 70)
    net.nodes[1].stop(), net.nodes[1].restore(), net.nodes[1].start().ready()
    look(net, "restored from before the raise", 70)
    for n in net.nodes[1:]:
        n.stop(), n.start(link).ready()
    look(net, "all have it", 70)


def night_wipe(net):
    """An ordinary member gets a new disk while the others are off, and a newcomer joins through it."""
    founder = community(net, 4, 1)
    link = founder.invite()
    later(net, 120)
    n = net.nodes[1]
    n.wipe(), n.start(link).ready(), net.nodes[4].start().ready()
    look(net, "night", 60)
    later(net, option("minutes", 300))
    switch_on(net.nodes[:3] + net.nodes[4:])
    look(net, "morning", 70)


def evening(net):
    """Some members go off, or with --anew=1 come back as new peers, and the rest go on publishing."""
    size, off = option("members", 4), option("off", 2)
    community(net, size, 1)
    for i in range(off):
        if option("anew", 0):
            n = net.nodes[1 + i % (size - 1)]
            n.kill(), shutil.rmtree(n.data), n.start(net.nodes[0].invite()).ready()
            time.sleep(option("gap", 20))
        else:
            net.nodes[size - 1 - i].stop()

    def one(n):
        began, k = time.time(), key(os.urandom(8))
        put = n.put(k, [address(0)])
        return n.i, round(time.time() - began, 1), taken(put) or put[1].get("detail"), net.nodes[-1].find(k)[0], n.find(key(os.urandom(8)))[0]
    for _ in range(10):
        time.sleep(20)
        say(each(one, net.up()))


run(lambda net, control: globals()[option("probe", "")](net))
