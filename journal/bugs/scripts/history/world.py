"""Adds to faults/lib.py: a namespace for each node, with IPv4, IPv6 or both, changes of address, suspends, and clocks that step.

A clock is stepped as network/suspend.py does it: the stopped node's private copy of the kernel's clock_gettime (its vDSO)
is pointed at a stub that adds an offset. The program is unchanged, and so are the machine's clocks.
The kernel's stamps on datagrams are not shifted, so a node that is stepped ahead also takes itself for overloaded until it is stepped back.
"""
import ctypes, os, socket, struct, subprocess, sys, time

sys.dont_write_bytecode = True
HERE = os.path.dirname(os.path.abspath(__file__))
BUGS = next(p for p in (HERE + "/..", os.environ["LANTERNWAY_BUGS"]) if os.path.exists(p + "/faults/lib.py"))
sys.path += [BUGS + "/checked", BUGS + "/faults"]
import lib
from common import need, saved

libc, spaces, connect = ctypes.CDLL(None, use_errno=True), {}, socket.create_connection


def connect_inside(address, *words, **more):
    if address[1] not in spaces:
        return connect(address, *words, **more)
    with open("/proc/thread-self/ns/net") as ours:
        need(libc.setns(spaces[address[1]], 0) == 0, "setns")
        try:
            return connect(address, *words, **more)
        finally:
            libc.setns(ours.fileno(), 0)


socket.create_connection = connect_inside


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


def close_lid(node):
    node.pause()
    node.closed = time.time()


def open_lid(node, more=0):
    step(node, more, -max(int(time.time() - node.closed - 0.2), 0))


def ip_batch(lines, pid=None):
    subprocess.run(["nsenter", "-t", str(pid), "-n"] * bool(pid) + ["ip", "-batch", "-"], input="\n".join(lines), text=True, check=True)


class Home(lib.Node):
    """A node on a machine of its own, which the script's namespace routes for. versions is "4", "6", "46" or ""."""

    def __init__(self, net, i, versions):
        super().__init__(net, i)
        self.space = subprocess.Popen(["unshare", "-n", "sh", "-c", "echo; exec cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        net.helpers.append(self.space)
        self.space.stdout.readline()
        spaces[10000 + i] = os.open("/proc/%d/ns/net" % self.space.pid, os.O_RDONLY)
        ip_batch(["link add h%d address 02:00:00:00:00:01 type veth peer name eth0 address 02:00:00:00:00:02 netns %d" % (i, self.space.pid), "link set h%d up" % i,
                  "neigh add 169.254.0.2 lladdr 02:00:00:00:00:02 dev h%d" % i, "neigh add fe80::2 lladdr 02:00:00:00:00:02 dev h%d" % i])
        ip_batch(["link set lo up", "link set eth0 up"], self.space.pid)
        self.has, self.moves = {}, 0
        self.move(versions, 0)

    def move(self, versions=None, to=None):
        self.versions = self.versions if versions is None else versions
        self.moves = self.moves + 1 if to is None else to
        self.ip, self.ip6 = "198.18.%d.%d" % (self.i, self.moves + 1), "2001:db8:%x:%x::1" % (self.i + 1, self.moves + 1)
        want, inner, outer = {v: {"4": self.ip, "6": self.ip6}[v] for v in self.versions}, [], []
        for v, bits, gate, flag in ("4", 32, "169.254.0.", ""), ("6", 128, "fe80::", "nodad"):
            if v in self.has and self.has[v] != want.get(v):
                inner.append("addr del %s/%d dev eth0" % (self.has[v], bits))
                outer.append("route del " + self.has[v])
            if v in want and self.has.get(v) != want[v]:
                inner += ["addr add %s/%d dev eth0 %s" % (want[v], bits, flag), "neigh replace %s1 lladdr 02:00:00:00:00:01 dev eth0" % gate,
                          "route replace default via %s1 dev eth0 onlink" % gate]
                outer.append("route replace %s via %s2 dev h%d onlink" % (want[v], gate, self.i))
        ip_batch(inner, self.space.pid)
        ip_batch(outer)
        self.has = want

    def start(self, *flags, through=None):
        words = ["nsenter", "-t", str(self.space.pid), "-n", lib.PROGRAM, "node", "--data", self.data, "--network", self.net.file, "--mdns=false",
                 "--port-mapping", "manual", "--listen", ":%d" % self.port, "--api", "127.0.0.1:%d" % (10000 + self.i)]
        for other in self.net.bootstrap if through is None else through:
            for v, a in other.has.items() if other is not self else []:
                words += ["--bootstrap", "%s@%s:%d" % (other.peer, a if v == "4" else "[%s]" % a, other.port)]
        with open(self.data + ".log", "a") as log:
            self.process = subprocess.Popen(words + self.net.flags + self.flags + list(flags), stdin=subprocess.DEVNULL, stdout=log, stderr=log,
                                            env={"GOMAXPROCS": "2", "HOME": self.net.folder, "PATH": os.environ["PATH"]})
        return self


def homes(net, versions):
    """Has net make Homes. versions gives those of node i."""
    subprocess.run("sysctl -qw net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1".split(), check=True)  # In the script's own namespace.
    ip_batch(["route del local 198.18.0.0/15 dev lo", "route add blackhole 198.18.0.0/15", "route add blackhole 2001:db8::/32"])

    def new():
        net.nodes.append(Home(net, len(net.nodes), versions(len(net.nodes))))
        return net.nodes[-1]

    def drop(*matches, extra=""):
        net.rules += 1
        table = "fault%d" % net.rules
        lib.nft("table inet %s {\n%s\nchain through {\ntype filter hook forward priority 0\nmeta l4proto != udp accept\n%s\n}\n}\n"
                % (table, extra, "\n".join(m + " drop" for m in matches)))
        return lambda: lib.nft("delete table inet " + table)

    names = lambda nodes: "{%s}" % ",".join('"h%d"' % n.i for n in nodes)
    net.new, net.drop = new, drop
    net.cut = lambda side: drop("iifname %s oifname != %s" % (names(side), names(side)), "iifname != %s oifname %s" % (names(side), names(side)))
    net.replies_only = lambda nodes: drop("oifname %s ct state new" % names(nodes))


def in_one_half(net, n):
    """Returns n new nodes that stand in one half of the key space. Chance does that for three of them once in four times."""
    nodes = [net.new() for _ in range(n)]
    for node in nodes:
        while node.position is None or node.position >> 63:
            lib.shutil.rmtree(node.data, ignore_errors=True)
            node.start(through=[]).ready().stop()
    return nodes
