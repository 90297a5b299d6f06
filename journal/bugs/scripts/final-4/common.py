"""What the scripts of this folder share: running/common.py, and members who are started as the guides say."""
import os, runpy, sys

sys.dont_write_bytecode = True
globals().update({k: v for k, v in runpy.run_path(os.environ["LANTERNWAY_BUGS"] + "/running/common.py").items() if not k.startswith("__")})


class Member(Node):
    """Is given its link or file at the first start only. net.minutes is added to every clock, to play nights and days."""
    program = None

    def start(self, *flags):
        words = [self.program or self.net.program, "node", "--data", self.data, "--mdns=false", "--port-mapping", "manual",
                 "--listen", "%s:%d" % (self.ip, self.port), "--api", "127.0.0.1:%d" % (10000 + self.i), "--clock-offset=%dm" % self.net.minutes]
        with open(os.path.join(self.net.folder, "%d.log" % self.i), "a") as log:
            self.process = subprocess.Popen(words + self.flags + list(flags), stdin=subprocess.DEVNULL, stdout=log, stderr=log,
                                            env={"GOMAXPROCS": "2", "HOME": self.net.folder})
        return self

    def invite(self):
        code, out, err = self.command("invite")
        if code:
            raise Setup("invite: " + err)
        return re.search(r"lanternway:\S+", out)[0]

    def set(self, label, value, **more):
        return self.call("PUT", "/v1/pointers/" + label, dict(more, value=value))

    def get(self, owner, label):
        code, document = self.call("GET", "/v1/pointers/%s/%s" % (owner.peer, label))
        return code, (document.get("records") or [document])[0]


def member(net):
    net.nodes.append(Member(net, len(net.nodes)))
    return net.nodes[-1]


def found(net):
    """Starts the first node. --commit=HASH runs the nodes of an earlier commit."""
    net.minutes, net.program = 0, build(net, option("commit", "HEAD"))
    return member(net).start("--network", net.file).ready()


def join(net, link, behind_router=False):
    node = member(net)
    if behind_router:
        node.forward = net.replies_only([node])
    return node.start(link).ready()


def later(net, minutes):
    """Every node is off for so long."""
    each(Node.stop, net.up())
    net.minutes += minutes


def switch_on(nodes):
    return each(lambda n: n.start().ready(), nodes)


def taken(answer):
    return answer[0] == 200 or bool(answer[1].get("findable"))


# These two are from the history scripts' world.py. They step one process's clocks, and leave the machine's alone.
def shift_clocks(pid, monotonic, wall):
    line = next(l for l in open("/proc/%d/maps" % pid) if "[vdso]" in l)
    start, end = (int(x, 16) for x in line.split()[0].split("-"))
    with open("/proc/%d/mem" % pid, "r+b", buffering=0) as mem:
        mem.seek(start)
        image = mem.read(end - start)
        offset, (size, count) = struct.unpack_from("<Q", image, 0x28)[0], struct.unpack_from("<HH", image, 0x3A)
        sections = [struct.unpack_from("<IIQQQQIIQQ", image, offset + i * size) for i in range(count)]
        table = next(s for s in sections if s[1] == 11)
        symbols = [struct.unpack_from("<IBBHQQ", image, at) for at in range(table[4], table[4] + table[5], 24)]
        entry = next(s[4] for s in symbols if image[sections[table[6]][4] + s[0]:].startswith(b"__vdso_clock_gettime\0"))
        stub = len(image) - 64
        mem.seek(start + stub)
        mem.write(bytes.fromhex("b8e4000000 0f05 83ff01 7508 488106") + struct.pack("<i", monotonic) + b"\xc3"
                  + bytes.fromhex("85ff 7507 488106") + struct.pack("<i", wall) + b"\xc3")
        mem.seek(start + entry)
        mem.write(b"\xe9" + struct.pack("<i", stub - entry - 5))


def step(node, wall=0, monotonic=0):
    """Moves the clocks that one running node reads by so many seconds, and lets it go on if it was paused."""
    process = node.process
    node.pause()
    time.sleep(0.05)
    was = getattr(process, "shift", (0, 0))
    process.shift = was[0] + monotonic, was[1] + wall
    shift_clocks(process.pid, *process.shift)
    node.resume()


# Each host is a namespace on one bridge, with IPv4, IPv6 or both. Its API is reached by entering that namespace.
def sh(line, inside=None):
    done = subprocess.run((["nsenter", "-t", str(inside), "-n"] if inside else []) + ["sh", "-ec", line], capture_output=True, text=True)
    if done.returncode:
        raise Setup(line + ": " + done.stderr)


class Host(Member):
    def plug(self, versions):
        if not self.i:
            sh("ip link add hub0 type bridge mcast_snooping 0; ip link set hub0 up")
        self.space = subprocess.Popen(["unshare", "-n", "sh", "-c", "echo; exec sleep 1600"], stdout=subprocess.PIPE)
        self.space.stdout.readline()
        self.net.helpers.append(self.space)
        sh("ip link add v%d type veth peer name eth0 netns %d; ip link set v%d master hub0 up" % (self.i, self.space.pid, self.i))
        sh("ip link set lo up; ip link set eth0 up", self.space.pid)
        if not self.i:
            sh("ip route del local 198.18.0.0/15 dev lo; ip addr add 198.18.255.254/16 dev hub0; ip addr add 2001:db8:ffff::1/32 dev hub0 nodad;"
               "cd /proc/sys/net; echo 1 >ipv4/ip_forward; echo 1 >ipv6/conf/all/forwarding")
            nft("table inet r {\nchain o {\ntype filter hook output priority 0\nicmp type redirect drop\nicmpv6 type nd-redirect drop\n}\n}\n")
        return self.have(versions)

    def have(self, versions):
        had, self.versions = getattr(self, "versions", ""), versions
        for v, own, router in ("4", "%s/32" % self.ip, "198.18.255.254"), ("6", "2001:db8:%x::1/128" % (self.i + 1), "2001:db8:ffff::1"):
            if v in versions and v not in had:
                sh("ip addr add %s dev eth0 %s; ip -%s route replace default via %s dev eth0 onlink" % (own, "nodad" * (v == "6"), v, router), self.space.pid)
            if v in had and v not in versions:
                sh("ip -%s route del default; ip addr del %s dev eth0" % (v, own), self.space.pid)
        return self

    def inside(self, function, *args, **more):
        def enter(_):
            import ctypes
            with open("/proc/%d/ns/net" % self.space.pid) as f:
                if ctypes.CDLL(None).setns(f.fileno(), 0):
                    raise Setup("setns")
            return function(self, *args, **more)
        return each(enter, [0])[0]

    def start(self, *flags):
        return self.inside(Member.start, "--listen", ":7500", *flags)

    def raw(self, *args):
        return self.inside(Member.raw, *args)

    def command(self, *words):
        return self.inside(Member.command, *words)


def host(net, versions):
    net.nodes.append(Host(net, len(net.nodes)))
    return net.nodes[-1].plug(versions)


def community(net, kinds):
    """Starts a host for each of "4", "6" and "46". The first is the founder."""
    net.minutes, net.program = 0, build(net, option("commit", "HEAD"))
    hosts = [host(net, v) for v in kinds]
    first = hosts[0].start("--network", net.file).ready()
    with open(net.file) as f:
        text = f.read()
    with open(net.file, "w") as f:
        f.write(text.replace("[]", "['%s@%s:7500', '%s@[2001:db8:1::1]:7500']" % (first.peer, first.ip, first.peer)))
    for h in hosts[1:]:
        h.start("--network", net.file).ready()
    try:
        net.settle(seconds=120, share=0)
    except Setup:
        say([(h.versions, h.role(), codes(h)) for h in hosts])
        raise
    return hosts
