"""Gives every node a disk of its own, ext4 with a journal on a loop device, which can lose power, fill up, stall or die.

The script must call with_own_mounts first. Each fault checks that it is aimed at the node's own loop device.
"""
import fcntl, os, shutil, struct, subprocess, sys

sys.dont_write_bytecode = True
sys.path += [os.environ["LANTERNWAY_BUGS"] + folder for folder in ("/checked", "/faults")]  # Both have a load.py and a check.py.
import lib


def sh(*words):
    done = subprocess.run(words, text=True, capture_output=True)
    if done.returncode:
        raise lib.Setup("%s: %s" % (" ".join(words), done.stderr.strip()))


def with_own_mounts():
    if os.environ.get("LANTERNWAY_TEST_MOUNTS") != "1":
        os.execvpe("unshare", ["unshare", "-m", sys.executable] + sys.argv, dict(os.environ, LANTERNWAY_TEST_MOUNTS="1"))


class Machine(lib.Node):
    def __init__(self, net, i, size):
        super().__init__(net, i)
        self.image, self.disk, self.stalled = self.data + ".img", self.data + ".disk", False
        os.mkdir(self.disk)
        sh("truncate", "-s", size, self.image)
        sh("mkfs.ext4", "-q", "-b", "4096", "-m", "0", self.image)
        self.mount()
        os.mkdir(self.disk + "/data", 0o700)
        os.symlink(self.disk + "/data", self.data)
        self.sync()

    def mount(self):
        sh("mount", "-o", "loop,commit=300", self.image, self.disk)
        self.device = os.stat(self.disk).st_dev

    def sync(self):
        sh("sync", "-f", self.disk)

    def ioctl(self, request, value=0):
        fd = os.open(self.disk, os.O_RDONLY)
        try:
            if os.fstat(fd).st_dev != self.device or os.major(self.device) != 7 or os.stat(self.net.folder).st_dev == self.device:
                raise lib.Setup("that is not the node's loop device")
            fcntl.ioctl(fd, request, struct.pack("I", value))
        finally:
            os.close(fd)

    def unplug(self):
        """Nothing more reaches the disk: what was not synced is lost, and every call gives EIO."""
        self.ioctl(0x8004587D, 2)  # EXT4_IOC_SHUTDOWN, without flushing the journal

    def reboot(self):
        lib.wait(lambda: subprocess.run(["umount", self.disk], capture_output=True).returncode == 0, 20, "a disk to be free")
        self.mount()

    def stall(self, on):
        if on != self.stalled:
            self.ioctl(0xC0045877 if on else 0xC0045878)  # FIFREEZE, FITHAW
            self.stalled = on

    def fill(self, on):
        if not on:
            return os.remove(self.disk + "/ballast")
        with open(self.disk + "/ballast", "wb") as f:
            at, step = 0, 1 << 24
            while step >= 4096:
                try:
                    os.posix_fallocate(f.fileno(), at, step)
                    at += step
                except OSError:
                    step //= 4

    def kill(self, *number):
        self.stall(False)
        super().kill(*number)

    def backup(self):
        shutil.rmtree(self.data + ".old", ignore_errors=True)
        sh("cp", "-a", "--sparse=always", self.disk + "/data", self.data + ".old")

    def restore(self):
        shutil.rmtree(self.disk + "/data")
        sh("cp", "-a", "--sparse=always", self.data + ".old", self.disk + "/data")
        self.sync()

    def wipe(self):
        super().wipe()
        self.sync()


def machines(net, size="160M"):
    def new():
        net.nodes.append(Machine(net, len(net.nodes), size))
        return net.nodes[-1]
    net.new = new
