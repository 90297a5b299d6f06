"""What these scripts share: holding/common.py, and a disk with one bad sector. LANTERNWAY names another program."""
import os, runpy, sys

sys.dont_write_bytecode = True
BUGS = os.environ["LANTERNWAY_BUGS"]
globals().update({k: v for k, v in runpy.run_path(BUGS + "/holding/common.py").items() if not k.startswith("__")})
LAST = 400 * 256 - 1


class ScratchedDisk(Disk):
    def prepare(self, path, block):
        """Moves one block of a stopped node's file to the end of the device. The file's contents stay the same."""
        inside, before = "/data/" + os.path.relpath(path, self.node.data), sh("sha256sum", path)
        sh("umount", self.mount)
        self.device, self.path = None, path
        old = int(sh("debugfs", "-R", "bmap %s %d" % (inside, block), self.image).split()[0])
        with open(self.image, "r+b") as f:
            os.pwrite(f.fileno(), os.pread(f.fileno(), 4096, old * 4096), LAST * 4096)
        for command in "setb %d" % LAST, "bmap %s %d %d" % (inside, block, LAST):
            sh("debugfs", "-w", "-R", command, self.image)
        subprocess.run(["e2fsck", "-fy", self.image], capture_output=True)
        self._mount()
        if sh("sha256sum", path) != before:
            raise lib.Setup("the file has changed")

    def scratch(self):
        """From now on that block, and no other, gives EIO."""
        self._limit(LAST * 4096)
        self.forget(self.path, 0)
        if subprocess.run(["sha256sum", self.path], capture_output=True).returncode == 0:
            raise lib.Setup("the file can still be read")


def fill(net, members, last):
    """Has an owner save 17,000 records at eight members, and leave. Returns it, a reader and the keys."""
    net.grow([last])
    net.settle()
    owner, reader = clients(net, 2)
    keys = [lib.key(i) for i in range(17000)]
    library(owner, keys, seconds=500)
    owner.stop()
    lib.wait(lambda: held([last])[0] >= len(keys) and os.path.isdir(last.data + "/held"), 60, "the last signer to hold all")
    time.sleep(5)
    return owner, reader, keys


def first_file(node):
    return os.path.join(node.data, "held", sorted(os.listdir(node.data + "/held"))[0])
