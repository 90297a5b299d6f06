"""What is found is what a shared folder has, through renames, retries, outages and changes of its catalogue.

Each story has a node of its own, and --story=NAME plays only that one. "mapped" is played only if it is named.
--control leaves out the condition that a story's first sentence ends with.
"""

import hashlib
import mmap
import os
import signal
import subprocess
import time
from pathlib import Path
from urllib.parse import unquote

from harness import PROGRAM, each, need, option, run, say, wait
from harness.tools import holds


def sum_of(text):
    return hashlib.sha256(text.encode()).hexdigest()


class Folder:
    def __init__(self, name, node, reader):
        self.node, self.reader, self.path = node, reader, Path(node.net.folder, name)
        self.path.mkdir()
        self.key = self.write("a")
        self.write("b")

    def write(self, name):
        """Returns the key of a file that no other folder has."""
        (self.path / name).write_text(f"{self.path}/{name}")
        os.utime(self.path / name, (time.time() - 3600,) * 2)
        return sum_of(f"{self.path}/{name}")

    def share(self, *flags, path=None):
        words = [PROGRAM, "share", path or self.path, *flags, "--api", f"http://127.0.0.1:{10000 + self.node.i}"]
        quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
        self.node.net.helpers.append(subprocess.Popen(words, env=self.node.net.environment(), **quiet))
        return self.node.net.helpers[-1]

    def once(self, *flags, path=None):
        return self.share("--once", "--base-url=https://files.invalid/", *flags, path=path).wait()

    def serve(self, *flags, path=None):
        process = self.share(f"--listen=:{8000 + self.node.i}", "--map-port=false", *flags, path=path)
        wait(self.is_found, 60, "the file to be found")
        time.sleep(5)
        return process

    def is_found(self):
        return self.reader.find(self.key)[0] == 200

    def is_denied(self):
        return self.reader.find(self.key)[0] == 404

    def has_catalogue(self):
        return self.reader.command("pointer", "get", self.node.peer + "/c")[0] == 0

    def strays(self):
        """Returns the keys that the node publishes and no file has."""
        listed = {p["key"] for p in self.node.call("GET", "/v1/library")[1]["publications"]}
        return listed - {hashlib.sha256(file.read_bytes()).hexdigest() for file in self.path.iterdir()}


def rename(folder, control):
    """A file stays findable while it is renamed, or has its mode or its time changed."""
    folder.serve()
    a, c, denials = folder.path / "a", folder.path / "c", 0
    for change in (lambda: a.rename(c), lambda: c.chmod(0o664), c.touch, lambda: c.rename(a)):
        if not control:
            change()
        end = time.time() + 5
        while time.time() < end:
            denials += folder.is_denied()
            time.sleep(0.02)
    return denials and f"{denials} lookups of a file that was always there got 404"


def catalogue(folder, control):
    """--once leaves no earlier catalogue published, when a file has been added."""
    need(folder.once("--catalog=c") == 0, "the first run failed")
    time.sleep(3)  # A file that has just been written is not shared.
    if not control:
        folder.write("new")
    need(folder.once("--catalog=c") == 0, "the second run failed")
    return folder.strays() and "an earlier catalogue is renewed, at a URL that has other bytes"


def retry(folder, control):
    """--once succeeds only if a withdrawal is saved, also if an earlier run has begun that."""
    need(folder.once() == 0, "the first run failed")
    mend = folder.node.net.cut([folder.node])
    (folder.path / "a").unlink()
    if not control:
        need(folder.once() == 3, "the run in the outage did not fail")
    false_success = folder.once() == 0 and folder.is_found()
    mend()
    need(folder.once() == 0, "the run after the outage failed")
    return false_success and "it exited with 0 while the deleted file was still found"


def stop(folder, control):
    """A share that is stopped during an outage has its files withdrawn after it, also if it has a catalogue."""
    process = folder.serve(*[] if control else ["--catalog=c"])
    mend = folder.node.net.cut([folder.node])
    process.send_signal(signal.SIGINT)
    process.wait()
    mend()
    return not holds(folder.is_denied, 90, 1) and "90 s after the outage its file is still found, at a dead URL"


def link(folder, control):
    """A deleted file is withdrawn by the next run, also if the shared path is a link that now leads elsewhere."""
    current, release = folder.path.with_name("current"), folder.path.with_name("release")
    current.symlink_to(folder.path)
    need(folder.once(path=current) == 0, "the first run failed")
    (folder.path / "a").unlink()
    if not control:
        folder.path = folder.path.rename(release)
        current.unlink()
        current.symlink_to(release)
    need(folder.once(path=current) == 0, "the second run failed")
    return not holds(folder.is_denied, 60, 1) and "the file from before the link changed is renewed"


def relink(folder, control):
    """A running share follows its folder, also if the shared path is a link that comes to lead elsewhere."""
    current, release, new = (folder.path.with_name(name) for name in ("running", "later", "new-link"))
    current.symlink_to(folder.path)
    folder.serve(path=current)
    if control:
        (folder.path / "a").unlink()
    else:
        folder.path = release
        release.mkdir()
        new.symlink_to(release)
        new.replace(current)
    key = folder.write("c")
    is_in_step = holds(lambda: folder.is_denied() and folder.reader.find(key)[0] == 200, 60, 1)
    return not is_in_step and "it goes on sharing the folder that the link had led to"


def farewell(folder, control):
    """A stop withdraws all that the command has served, also if its link has just come to lead elsewhere."""
    current, release, new = (folder.path.with_name(name) for name in ("stopped", "next", "next-link"))
    current.symlink_to(folder.path)
    process = folder.serve(path=current)
    release.mkdir()
    with open(release / "film", "wb") as film:
        film.truncate(1 << 36)  # It is sparse, and takes minutes to hash.
    time.sleep(3)
    if not control:
        new.symlink_to(release)
        new.replace(current)
    time.sleep(3)
    process.send_signal(signal.SIGINT)
    process.wait()
    return not holds(folder.is_denied, 60, 1) and "the former folder's file is still found, at a dead URL"


def common(folder, control):
    """A deleted file is withdrawn, also if the folder has gained a file that 16 others have."""
    need(folder.once() == 0, "the first run failed")
    for i in range(15 if control else 16):
        other = Folder(f"other{i}", folder.node, folder.reader)
        (other.path / "b").write_text("")
        os.utime(other.path / "b", (time.time() - 3600,) * 2)
        need(other.once() == 0, "another folder was not shared")
    (folder.path / "a").unlink()
    (folder.path / "empty").touch()
    time.sleep(3)
    code = folder.once()
    return not holds(folder.is_denied, 60, 1) and f"it exited with {code}, and the deleted file is renewed"


def spaces(folder, control):
    """A file's URL has its name, also if that has spaces and is too long to be escaped in a record."""
    key = folder.write("Иван Васильевич" + ("" if control else " меняет профессию (1973), реставрация") + ".mkv")
    need(folder.once() == 0, "the run failed")
    url = folder.reader.find(key)[1]["records"][0]["urls"][0]
    return not (folder.path / unquote(url.split("/")[-1])).exists() and f"no file has the name in {unquote(url)}"


def label(folder, control):
    """A catalogue stays when another folder gives up its label, also if the two have had the same one."""
    other = Folder("labelled", folder.node, folder.reader)
    need(other.once("--catalog=old" if control else "--catalog=c") == 0, "the other folder was not shared")
    need(folder.once("--catalog=c") == 0, "the folder was not shared")
    need(other.once("--catalog=new") == 0, "the other folder got no new label")
    return not folder.has_catalogue() and "its pointer has been withdrawn"


def handover(folder, control):
    """A running share keeps its catalogue when another is stopped, also if the two have had the same label."""
    folder.serve("--catalog=c")
    other = Folder("handed", folder.node, folder.reader)
    process = other.share("--listen=:7999", "--map-port=false", "--catalog=other" if control else "--catalog=c")
    time.sleep(8)
    process.send_signal(signal.SIGINT)
    process.wait()
    return not holds(folder.has_catalogue, 60, 1) and "a minute later it has no pointer"


def erased(folder, control):
    """A catalogue that is deleted from its folder is written again, also if it had only just been written."""
    folder.share("--base-url=https://files.invalid/", "--catalog=c")
    file = folder.path / "catalog-c.lanternway-catalog"
    wait(file.exists, 60, "the catalogue", 0.05)
    time.sleep(6 if control else 0.5)
    file.unlink()
    return not holds(file.exists, 60, 1) and "a minute later its pointer still leads to a file that is gone"


def offered(folder, control):
    """An offer stays when a folder is withdrawn, also if that has had a copy of the file."""
    original = folder.path.with_name("original")
    original.write_bytes(b"another" if control else (folder.path / "a").read_bytes())
    need(folder.node.command("provide", str(original), "--address=https://own.invalid/")[0] == 0, "provide failed")
    need(folder.once() == 0, "the folder was not shared")
    need(folder.node.command("withdraw", str(folder.path))[0] == 0, "the folder was not withdrawn")
    return folder.reader.command("find", str(original))[0] == 1 and "the file that was provided is not found"


def secret(folder, control):
    """A private tracker's key is not served, also if it is in a client's resume file and not in the torrent."""
    tracker = "36:https://t.invalid/SECRETKEY/announce"
    torrent = f"d8:announce{tracker}4:infod6:lengthi1e4:name1:x6:pieces20:{'x' * 20}7:privatei1eee"
    name, text = ("x.torrent", torrent) if control else ("x.fastresume", f"d8:trackersll{tracker}eee")
    (folder.path / name).write_text(text)
    folder.serve()
    return "SECRETKEY" in folder.reader.command("get", sum_of(text), "-o", "-")[1] and "another member has fetched it"


def mapped(folder, control):
    """An edit is noticed, also if it is made through a memory map. That is a known bug where TMPDIR is a tmpfs."""
    with open(folder.path / "a", "r+b", buffering=0) as file, mmap.mmap(file.fileno(), 0) as memory:
        first = memory[0]
        folder.serve()
        if control:
            file.write(b"x")
        else:
            memory[0] = first ^ 1
    return not holds(folder.is_denied, 120, 1) and "the hash from before the edit is still published"


def main(net, control):
    stories = [rename, catalogue, retry, stop, link, relink, farewell, common]
    stories += [spaces, label, handover, erased, offered, secret]
    stories = [s for s in [*stories, mapped] if s.__name__ == option("story", "")] or stories
    nodes = net.grow(12 + len(stories))
    net.settle()

    def play(i):
        name = stories[i].__name__
        broken = stories[i](Folder(name, nodes[12 + i], nodes[i]), control)
        say(name + ":", broken or "as promised")
        return broken and name

    return ", ".join(filter(None, each(play, range(len(stories)))))


run(main)
