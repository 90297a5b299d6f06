"""What the scripts in this folder add to gateways/common.py: a home behind a router, IPv6, and users other than root."""
import os, sys

sys.dont_write_bytecode = True
_here = os.path.dirname(os.path.abspath(__file__))
sys.path[:0] = [os.path.join(_here, "..", "gateways"), os.path.join(os.environ["LANTERNWAY_BUGS"], "gateways")]
from common import *

HOME6, SERVICE, DESKTOP = "2001:db8:100::2", 61234, 1000


def user(uid):
    """The words that run a command as that user, with no privileges."""
    return ("setpriv", f"--reuid={uid}", f"--regid={uid}", "--clear-groups") if uid else ()


def add6(w, router, number, device):
    """Routes 2001:db8:NUMBER::/64 to the home machine's device, and lets in only replies."""
    w.sh(f"ip addr add fd00:{number}::1/64 dev r{number} nodad; ip route add 2001:db8:{number}::/48 via fd00:{number}::2", w.outside)
    w.sh(f"sysctl -qw net.ipv6.conf.all.forwarding=1; ip addr add fd00:{number}::2/64 dev wan nodad;"
         f"ip -6 route add default via fd00:{number}::1; ip addr add 2001:db8:{number}::1/48 dev lan nodad; ip addr add fe80::1/64 dev lan nodad;"
         "nft 'add table ip6 wall; add chain ip6 wall on { type filter hook forward priority 0; };"
         "add rule ip6 wall on iifname wan ct state new drop'", router.where)
    w.sh(f"ip addr add 2001:db8:{number}::2/64 dev {device} nodad")


def found(w, members=9, six=0, uid=0, edit=lambda text: text, flags=(), before=lambda: None):
    """Each member has a namespace, and the first `six` have IPv6 too. The home is behind a NAT, and its node runs as uid."""
    os.chmod(w.dir, 0o777)
    w.sh("ip link set lo up")
    w.outside_pid, w.outside = w.namespace()
    w.sh("sysctl -qw net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1 net.ipv6.conf.default.accept_dad=0", w.outside)
    w.router = Router(w, 100, "192.168.1").link("eth0")
    w.sh("ip route add default via 192.168.1.1")
    if six:
        add6(w, w.router, 100, "eth0")
        w.sh("ip -6 route add default via fe80::1 dev eth0")
    w.run(PROGRAM, "network", "new", "club", "--difficulty", "1")
    text = edit(open(w.path("club.toml")).read())
    open(w.path("club.toml"), "w").write(text)
    os.chmod(w.path("club.toml"), 0o644)
    w.common, w.at, w.members, w.commands = ["--network", "club.toml", "--mdns=false", "--port-mapping", "off"], {}, {}, {}
    w.member = lambda i, *args: w.run(*w.at[i], PROGRAM, *args, check=False)
    for i in range(1, members + 1):
        pid, w.at[i] = w.namespace()
        w.sh(f"ip link add m{i} type veth peer name eth0 netns {pid}; ip addr add 198.18.{i}.254/24 dev m{i};"
             f"ip addr add 2001:db8:{i}::fe/64 dev m{i} nodad; ip link set m{i} up", w.outside)
        w.sh(f"ip addr add 198.18.{i}.1/24 dev eth0; ip link set eth0 up; ip route add default via 198.18.{i}.254" +
             f"; ip addr add 2001:db8:{i}::1/64 dev eth0 nodad; ip -6 route add default via 2001:db8:{i}::fe" * (i <= six), w.at[i])
        w.commands[i] = (*w.at[i], PROGRAM, "node", "--data", f"member{i}", *w.common)
        w.members[i] = w.start(*w.commands[i])
        if i == 1:
            first = need("the founder starts", lambda: json.loads(w.member(1, "status", "--json").stdout)["peer"])
            w.common += ["--bootstrap", first + "@198.18.1.1:7500"] + ["--bootstrap", first + "@[2001:db8:1::1]:7500"] * (six > 0)

    def start_node():
        w.node = w.start(*user(uid), PROGRAM, "node", "--data", "home", *w.common, *flags)
        need("the home node is healthy", lambda: web(API + "/healthz")[0] == 200 and w.status()["addresses"], 120)
        w.me = w.status()["peer"]

    before()
    w.start_node = start_node
    start_node()
    if members >= 8:
        need("a record is saved", lambda: w.cli("provide", "00" * 20, "--once", "--ttl", "5s").returncode == 0, 120, 1)
    say("the home node is at", w.status()["addresses"])


def get(w, path, reader=2, accept="*/*"):
    """Returns the status and the body that another member's API gives."""
    r = subprocess.run([*w.at[reader], "curl", "-sS", "--noproxy", "*", "-m", "20", "-H", "Accept: " + accept, "-w", "\n%{http_code}", API + path],
                       capture_output=True)
    body, _, status = r.stdout.rpartition(b"\n")
    return int(status), body


def settled(w, path, **how):
    for _ in range(5):
        status, body = get(w, path, **how)
        if status == 200:
            return body
    raise SetUp("a lookup does not settle: %r" % body)


def has_name(w, name):
    return b"no record was found" not in settled(w, "/routing/v1/ipns/" + name, accept=IPNS)


def given(w, cid):
    """Returns the addresses that another member's router gives for a CID."""
    return [a for p in json.loads(settled(w, "/routing/v1/providers/" + cid))["Providers"] for a in p["Addrs"]]


class UsersKubo(AttachedKubo):
    """An attached Kubo that is run by the words in `where`. It has no bootstrap peers."""

    def __init__(self, w, where=(), name="kubo", config={}, start=True):
        self.w, self.env, self.where, self.api = w, {"IPFS_PATH": w.path(name)}, where, API
        self.attach()
        for setting, value in {"Bootstrap": [], "Addresses.Gateway": [], **config}.items():
            self.run("config", "--json", setting, json.dumps(value))
        self.id = self.run("id", "--format", "<id>")
        if start:
            self.start()

    def named(self):
        return [a.split("/p2p/")[0] for a in json.loads(self.run("id"))["Addresses"] if "cert" not in a]


TEMPORARY = "2001:db8:100::abcd"


def desktop(w):
    """A home whose machine has a stable IPv6 address, and another that it prefers, as with privacy extensions."""
    found(w, six=9, before=lambda: w.sh(f"ip addr add {TEMPORARY}/64 dev eth0 nodad; ip -6 route replace default via fe80::1 dev eth0 src {TEMPORARY}"))
    seen_at(w, TEMPORARY)


def full_vpn(w):
    """Routes both IP versions into a VPN."""
    tunnel = vpn(w)
    add6(w, tunnel, 200, "tun0")
    w.sh("ip route add 0.0.0.0/1 via 10.8.0.1; ip route add 128.0.0.0/1 via 10.8.0.1; ip -6 route add 2000::/3 via fe80::1 dev tun0 src 2001:db8:200::2")
    return tunnel
