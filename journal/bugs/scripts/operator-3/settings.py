#!/usr/bin/env python3
"""A survey of config files under a user who is not root, on a machine whose clock is corrected by clock_offset."""
from common import *
def main(net, control):
    founder = found(net); later(net, option("minutes", -4000)); switch_on([founder]); link = founder.invite()
    [join(net, link) for _ in range(9)]; net.settle()
    os.chmod(net.folder, 0o755); home = net.folder + "/home"; os.makedirs(home + "/.config/lanternway"); shutil.copy(net.program, home + "/lw")
    sh("chown -R 4242 " + home)
    U = dict(user=4242, group=4242, env={"HOME": home}, cwd=home, text=True)
    def lw(*w):
        try:
            d = subprocess.run([home + "/lw", *w], capture_output=True, timeout=20, **U); say(w[0], w[2:4], d.returncode, repr(d.stdout[:330]), repr(d.stderr[:250]))
        except subprocess.TimeoutExpired: say(w, "HANG")
    for n, more in enumerate(['api="127.0.0.1:7401"\nreceipts="r.jsonl"\ndata="~/d"', 'api=":7402"\ntoken_file="t"', 'api="[::]:7403"\ntoken_file="t"', 'api="[::1]:7404"', 'api="198.18.99.1:7405"\ntoken-file="t"', 'api="http://localhost:7406/"', 'api="0.0.0.0:7407"\ntoken_file="t"\nupload_cap=0\nstore_size=82']):
        open(home + "/.config/lanternway/config.toml", "w").write('network="%s"\nlisten="198.18.99.1:7500"\nmdns=false\nport_mapping="off"\nclock_offset="%dm"\n%s\n' % (link, net.minutes, more))
        p = subprocess.Popen([home + "/lw", "node"], stderr=subprocess.PIPE, **U); net.helpers.append(p); time.sleep(1.5); say("==", repr(more))
        if p.poll() is not None: say(p.stderr.read()); continue
        lw("provide", key(1), "--address", address(n)); lw("find", key(1))
        if not n:
            lw("find", key(1), key(2)); lw("find", key(1), "--wait"); lw("find", key(1), "--json"); lw("list"); lw("status"); lw("pointer", "set", "a", "b"); founder.set("a", "b"); lw("pointer", "get", founder.peer + "/a"); lw("peer", founder.peer); lw("find", key(1), "--network", net.file); lw("find", key(1), "--json", "--network", link)
        p.terminate(); p.wait()
run(main)
