#!/usr/bin/env python3
"""Measures share, get and rare on a devnet: measure.py PROGRAM SCRATCH PART...

The parts are step, fetch, hash, big, rare and scale=N. It needs nginx, curl and sha256sum, and uses only loopback.
"""
import hashlib, json, os, pathlib, random, re, shutil, signal, socket, subprocess, sys, time, unicodedata

PROGRAM, WORK = os.path.abspath(sys.argv[1]), pathlib.Path(sys.argv[2]).resolve()
shutil.rmtree(WORK, ignore_errors=True)
WORK.mkdir(parents=True)
os.chdir(WORK)
os.environ["HOME"] = str(WORK)
started, rand = [], random.Random()


def start(*command, log):
    started.append(subprocess.Popen(command, stdout=open(log, "w"), stderr=subprocess.STDOUT))
    return started[-1]


def lw(node, *args, codes=(0,), stdin=None):
    where = ["--api", nodes[node]["api"]] if isinstance(node, int) else ["--network", node]
    done = subprocess.run([PROGRAM, *map(str, args), *where], capture_output=True, input=stdin)
    assert done.returncode in codes, (args, done.returncode, done.stderr[-2000:])
    return done.stdout.decode()


def timed(f):
    began = time.time()
    f()
    return round(time.time() - began, 2)


def wait(done, limit=120):
    began = time.time()
    while not done():
        assert time.time() - began < limit, "still waiting"
        time.sleep(0.25)


def sums(folder):
    return {p: hashlib.sha256(p.read_bytes()).hexdigest() for p in pathlib.Path(folder).rglob("*") if p.is_file()}


def saved(node):
    return {line[:64] for line in lw(node, "list").splitlines() if "  saved" in line}


def fill(folder, count, size):
    for i in range(count):
        name = unicodedata.normalize(["NFC", "NFD"][i % 2], f"boîte {i % 50}/{i // 5000}/été n°{i} 100% #{i}?.bin")
        path = pathlib.Path(folder, name)
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(os.urandom(rand.randint(size // 2, size * 3 // 2)))
    time.sleep(2.5)


def proc(pid, file, field):
    return int(re.search(field + r":\s+(\d+)", open(f"/proc/{pid}/{file}").read())[1])


def free_port():
    with socket.socket() as s:
        s.bind(("127.0.0.1", 0))
        return s.getsockname()[1]


def nginx(root):
    port = free_port()
    pathlib.Path(f"{port}.conf").write_text(
        f"daemon off; user root; pid {WORK}/{port}.pid; error_log stderr; events {{}} "
        f"http {{ access_log off; sendfile on; server {{ listen 127.0.0.1:{port}; root {WORK}/{root}; }} }}")
    start("nginx", "-c", f"{WORK}/{port}.conf", log=f"{port}.log")
    return f"http://127.0.0.1:{port}/"


def share(node, folder):
    return start(PROGRAM, "share", folder, "--listen", "127.0.0.1:0", "--api", nodes[node]["api"], log=f"{folder}.log")


def step():
    fill("pub", 5000, 80_000)
    before, sharer = sums("pub"), share(1, "pub")
    print("5,000 files saved in", timed(lambda: wait(lambda: saved(1) == set(before.values()))), "s")
    paths = rand.sample(sorted(before), 300)
    for i in range(100):
        paths[i].with_name(f"new {i}").write_bytes(os.urandom(1000))
        paths[i].rename(paths[i].with_name(f"renommé {i}"))
        paths[100 + i].write_bytes(os.urandom(1000))
        paths[200 + i].unlink()
    after = set(sums("pub").values())
    print("in step after", timed(lambda: wait(lambda: saved(1) == after and len(lw(1, "list").splitlines()) == 5000)), "s")
    old = "\n".join(set(before.values()) - after).encode()
    wait(lambda: lw(2, "find", "-", stdin=old, codes=(0, 1)).count("not found") == 200, 30)
    sharer.kill()
    sharer = share(1, "pub")
    wait(lambda: "sharing 5000" in open("pub.log").read())
    print("a restart read", proc(sharer.pid, "io", "rchar"), "of", sum(p.stat().st_size for p in sums("pub")), "bytes")


def fetch():
    link = lw(2, "invite").strip()
    fill("own", 300, 80_000), fill("web", 300, 80_000)
    share(3, "own")
    lw(4, "share", "web", "--once", "--base-url", nginx("web"))
    wait(lambda: len(saved(3)) == 300)
    for folder in "own", "web":
        chosen = rand.sample(sorted(sums(folder).values()), 100)
        took = timed(lambda: [lw(link, "get", h, "-o", f"from-{folder}/") for h in chosen])
        assert {p.name: h for p, h in sums(f"from-{folder}").items()} == {h: h for h in chosen}
        listing = subprocess.run("find . -type f -print0 | xargs -0 sha256sum", shell=True, cwd=folder, capture_output=True).stdout
        mirrored = timed(lambda: lw(link, "get", "-", "-o", f"mirror/{folder}", stdin=listing))
        assert {p.relative_to("mirror"): h for p, h in sums(f"mirror/{folder}").items()} == sums(folder)
        print(f"{folder}: 100 commands in {took} s, and a list of 300 in {mirrored} s")
    os.mkdir("three"), pathlib.Path("three/good").write_bytes(os.urandom(5 << 20)), pathlib.Path("three/bad").write_bytes(os.urandom(5 << 20))
    url, key, dead = nginx("three"), sums("three")[pathlib.Path("three/good")], socket.create_server(("127.0.0.1", 0))
    lw(5, "provide", key, "--address", url + "bad")
    lw(6, "provide", key, "--address", f"http://127.0.0.1:{dead.getsockname()[1]}/")
    print("only a corrupt and a dead provider:", timed(lambda: lw(link, "get", key, "-o", "none/", codes=(3,))), "s", os.listdir("none"))
    lw(7, "provide", key, "--address", url + "good")
    print("a good one beside them:", [timed(lambda: lw(link, "get", key, "-o", f"one/{i}")) for i in range(5)], "s")


def hash():
    cores = len(os.sched_getaffinity(0))
    for folder, count, size in ("large", 60, 40 << 20), ("middling", 5000, 400_000), ("small", 50_000, 4000):
        fill(folder, count, size)
        total = sum(p.stat().st_size for p in pathlib.Path(folder).rglob('*.bin'))
        for turn in range(3):
            theirs = timed(lambda: os.system(f"find {folder} -type f -print0 | xargs -0 -n {max(count // 100, 1)} -P {cores} sha256sum >/dev/null"))
            data = pathlib.Path(f"{folder}-{turn}")
            sharer = start(PROGRAM, "share", folder, "--once", "--data", data, "--api", nodes[8]["api"], log="hash.log")
            began = time.time()
            while proc(sharer.pid, "io", "rchar") < total:
                time.sleep(0.01)
            ours = round(time.time() - began, 2)
            sharer.wait()
            print(f"{count} files on {cores} cores: sha256sum {theirs} s, share has read all after {ours} s, and saved all after {time.time() - began:.1f} s")
        shutil.rmtree(folder)


def big():
    os.mkdir("big"), os.system("head -c 2000000000 /dev/urandom > big/file; sync")
    url = nginx("big")
    lw(4, "share", "big", "--once", "--base-url", url)
    key = subprocess.check_output(["sha256sum", "big/file"]).decode()[:64]
    for _ in range(3):
        theirs = timed(lambda: os.system(f"curl -s {url}file | sha256sum >/dev/null"))
        print(f"2 GB: curl | sha256sum {theirs} s, get {timed(lambda: lw(2, 'get', key, '-o', 'copy'))} s")
        os.remove("copy")
    shutil.rmtree("big")


def rare():
    keys = {os.urandom(32).hex(): rand.sample(range(10, 16), rand.randint(0, 3)) for _ in range(5000)}
    for node in range(10, 16):
        lw(node, "provide", "-", stdin="\n".join(k for k, its in keys.items() if node in its).encode())
    for node in 14, 15:
        os.kill(nodes[node]["pid"], signal.SIGKILL)
    want = {k: n for k, its in keys.items() if (n := sum(node < 14 for node in its)) <= 1}
    for _ in range(3):
        began = time.time()
        lines = map(json.loads, lw(2, "rare", "-", "--json", stdin="\n".join(keys).encode(), codes=(0, 3)).splitlines())
        got = {line["key"]: line["online"] for line in lines}
        unknown = sum(n is None for n in got.values())
        wrong = sum(got.get(k, "common") not in (want.get(k, "common"), None) for k in keys)
        print(f"rare: {len(want)} of 5,000 are, {unknown} unknown, {wrong} wrong, in {time.time() - began:.1f} s")
        time.sleep(45)


def scale(count):
    count, folder = int(count), f"many{count}"
    fill(folder, count, 100)
    for run in "first", "second":
        began, sharer = time.time(), start(PROGRAM, "share", folder, "--base-url", "https://example.org/", "--api", nodes[9]["api"], log="many.log")
        wait(lambda: f"sharing {count} " in open("many.log").read(), 1800)
        print(f"{count} files, {run} run: at the node after {time.time() - began:.1f} s; most memory",
              proc(sharer.pid, "status", "VmHWM") >> 10, "MiB, and the node's", proc(nodes[9]["pid"], "status", "VmHWM") >> 10)
        sharer.terminate(), sharer.wait()


try:
    start(PROGRAM, "devnet", "--nodes", "20", "--dir", "net", log="devnet.log")
    wait(lambda: os.path.exists("net/nodes.json"))
    nodes = json.load(open("net/nodes.json"))
    for part in sys.argv[3:]:
        name, *arguments = part.split("=")
        globals()[name](*arguments)
        sys.stdout.flush()
finally:
    for process in reversed(started):
        process.terminate()
        process.wait()
