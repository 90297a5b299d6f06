"""What these scripts add to the shared harness. Run them as root in a checkout; LANTERNWAY names another program."""
import base64, collections, http.client, json, os, re, subprocess, sys, time
sys.dont_write_bytecode = True
HERE = os.path.dirname(os.path.abspath(__file__))
sys.path += [os.path.join(HERE, "..", "faults"), os.path.join(os.environ["LANTERNWAY_BUGS"], "faults")]
import lib
from lib import say, each, wait, option, key


def need(condition, what):
    if not condition:
        raise lib.Setup(what)


def findable(result):
    need(result[0] == 200 or result[1].get("findable"), "a record was not published: %s" % (result,))


def light(net, link, folder, *words):
    done = subprocess.run([lib.PROGRAM, *words, "--json", "--network", link, "--data", os.path.join(net.folder, folder)],
                          text=True, capture_output=True, timeout=120, env={"GOMAXPROCS": "2", "HOME": net.folder})
    return done.returncode, done.stdout, done.stderr


def light_address():
    subprocess.run("ip addr add 198.19.254.1/32 dev lo".split(), check=True)
    subprocess.run("ip route replace local 198.18.0.0/15 dev lo src 198.19.254.1".split(), check=True)


class Host:
    """An IPFS program, as Kubo speaks to the router."""

    def __init__(self):
        from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
        from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat
        self.secret = Ed25519PrivateKey.generate()
        raw = bytes.fromhex("002408011220") + self.secret.public_key().public_bytes(Encoding.Raw, PublicFormat.Raw)
        self.cid, n, self.id = cid(b"\1\x72" + raw), int.from_bytes(raw, "big"), ""
        while n:
            n, digit = divmod(n, 58)
            self.id = "123456789ABCDEFGHJKLMNPQRSTUVWXYZabcdefghijkmnopqrstuvwxyz"[digit] + self.id
        self.id = "1" + self.id

    def ask(self, node, method, path, body=None, kind="application/json"):
        connection = http.client.HTTPConnection("127.0.0.1", 10000 + node.i, timeout=75)
        connection.request(method, "/routing/v1/" + path, body, {"Content-Type": kind, "Accept": kind})
        response = connection.getresponse()
        return response.status, response.read()

    def provide(self, node, content):
        import hashlib
        payload = json.dumps({"Keys": [content], "AdvisoryTTL": 86400 * 10**9, "ID": self.id, "Addrs": ["/ip4/%s/tcp/4001" % node.ip]}, separators=(",", ":"))
        signature = base64.b64encode(self.secret.sign(hashlib.sha256(payload.encode()).digest())).decode().rstrip("=")
        code, text = self.ask(node, "PUT", "providers/", '{"Providers":[{"Schema":"bitswap","Signature":"m%s","Payload":%s}]}' % (signature, payload))
        need(code == 200, "the provide gave %d %s" % (code, text))

    def located(self, node):
        code, text = self.ask(node, "GET", "peers/" + self.cid)
        return "found" if code == 200 and self.id.encode() in text else "empty" if code == 200 else code

    def name(self, node, seq, pad=0):
        """Publishes an IPNS record of version 2."""
        head = lambda major, n: bytes([major << 5 | n]) if n < 24 else bytes([major << 5 | 24, n]) if n < 256 else bytes([major << 5 | 25]) + n.to_bytes(2, "big")
        text, blob = lambda s: head(3, len(s)) + s, lambda s: head(2, len(s)) + s
        field = lambda n, b: bytes([n << 3 | 2]) + (bytes([len(b)]) if len(b) < 128 else bytes([len(b) & 127 | 128, len(b) >> 7])) + b
        end = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 7200)).encode()
        data = b"\xa5" + text(b"TTL") + b"\0" + text(b"Value") + blob(b"/ipfs/version%d" % seq + b"x" * pad) + text(b"Sequence") + head(0, seq) + text(b"Validity") + blob(end) + text(b"ValidityType") + b"\0"
        return self.ask(node, "PUT", "ipns/" + self.cid, field(8, self.secret.sign(b"ipns-signature:" + data)) + field(9, data), "application/vnd.ipfs.ipns-record")

    def resolve(self, node):
        code, text = self.ask(node, "GET", "ipns/" + self.cid, None, "application/vnd.ipfs.ipns-record")
        version = re.search(rb"/ipfs/version(\d+)", text)
        return "v" + version[1].decode() if version else "no record" if code == 200 else code


def cid(raw):
    return "b" + base64.b32encode(raw).decode().lower().rstrip("=")


CONTENT = cid(bytes.fromhex("01551220" + key("content")))
