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


