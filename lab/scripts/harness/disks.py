"""Where a node keeps its data: a plain folder, or a disk of its own that can fail."""

import fcntl
import os
import shutil
import struct
import subprocess
from pathlib import Path

from .tools import need, sh, wait

EXT4_IOC_SHUTDOWN, WITHOUT_FLUSHING = 0x8004587D, 2
FIFREEZE, FITHAW = 0xC0045877, 0xC0045878
LOOP_MAJOR = 7


class Folder:
    def __init__(self, path: str):
        self.path, self.copy = path, path + ".old"

    def backup(self) -> None:
        """Copies the folder of a node that is stopped or paused."""
        shutil.rmtree(self.copy, ignore_errors=True)
        sh("cp", "-a", "--sparse=always", self.path, self.copy)

    def restore(self) -> None:
        shutil.rmtree(self.path)
        sh("cp", "-a", "--sparse=always", self.copy, self.path)
        self.sync()

    def wipe(self) -> None:
        """Leaves only the identity."""
        for entry in Path(self.path).iterdir():
            if entry.is_dir():
                shutil.rmtree(entry)
            elif entry.name != "identity.toml":
                entry.unlink()
        self.sync()

    def sync(self) -> None:
        """Makes the script's own changes outlast a loss of power, which a plain folder never has."""

    def release(self) -> None:
        """Lets a process end that waits for this disk."""


class Disk(Folder):
    """ext4 with a journal on a loop device, which can lose power, fill up, stall or die."""

    def __init__(self, path: str, size: str = "160M"):
        super().__init__(path)
        self.image, self.mounted, self.stalled = path + ".img", path + ".disk", False
        os.mkdir(self.mounted)
        sh("truncate", "-s", size, self.image)
        sh("mkfs.ext4", "-q", "-b", "4096", "-m", "0", self.image)
        self.mount()
        self.path = self.mounted + "/data"
        os.mkdir(self.path, 0o700)
        os.symlink(self.path, path)
        self.sync()

    def mount(self) -> None:
        sh("mount", "-o", "loop,commit=300", self.image, self.mounted)
        self.device = os.stat(self.mounted).st_dev

    def sync(self) -> None:
        sh("sync", "-f", self.mounted)

    def ioctl(self, request: int, value: int = 0) -> None:
        fd = os.open(self.mounted, os.O_RDONLY)
        try:
            # These requests stop a whole file system, so they must never reach the machine's own.
            ours = os.fstat(fd).st_dev == self.device and os.stat(self.image).st_dev != self.device
            need(ours and os.major(self.device) == LOOP_MAJOR, "that is not the node's loop device")
            fcntl.ioctl(fd, request, struct.pack("I", value))
        finally:
            os.close(fd)

    def unplug(self) -> None:
        """Nothing more reaches the disk: what was not synced is lost, and every call gives EIO."""
        self.ioctl(EXT4_IOC_SHUTDOWN, WITHOUT_FLUSHING)

    def reboot(self) -> None:
        wait(lambda: not subprocess.run(["umount", self.mounted], capture_output=True).returncode, 20, "a free disk")
        self.mount()

    def stall(self, on: bool) -> None:
        if on != self.stalled:
            self.ioctl(FIFREEZE if on else FITHAW)
            self.stalled = on

    def release(self) -> None:
        self.stall(False)

    def fill(self, on: bool) -> None:
        ballast = self.mounted + "/ballast"
        if not on:
            os.remove(ballast)
            self.sync()  # A loss of power would otherwise bring it back.
            return
        with open(ballast, "wb") as f:
            at, step = 0, 1 << 24
            while step >= 4096:
                try:
                    os.posix_fallocate(f.fileno(), at, step)
                    at += step
                except OSError:
                    step //= 4
