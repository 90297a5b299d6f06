"""A script's frame: its namespaces, its time limit, its tidying up and its exit code."""

import os
import shutil
import signal
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path
from typing import Any, Callable, NoReturn

from .net import Net
from .tools import Setup, option, sh

ISOLATED = "LANTERNWAY_ISOLATED_PID"


def isolate() -> None:
    """Starts the script again in network and mount namespaces of its own, unless it is in them."""
    pid = str(os.getpid())  # A child that inherits the variable has another.
    if os.environ.get(ISOLATED) != pid:
        os.environ[ISOLATED] = pid
        os.execvp("unshare", ["unshare", "-n", "-m", sys.executable, *sys.orig_argv[1:]])
    sh("ip", "link", "set", "lo", "up")


def run(main: Callable[[Any, bool], object], limit: int = 1500, kind: Callable[[str], Net] = Net) -> NoReturn:
    """Gives main a network of that kind, and exits with 1 if it says what is broken, or 2 if its set-up fails."""
    isolate()

    def interrupted(number: int, _: object) -> None:
        raise Setup(f"stopped by signal {number}")

    for number in signal.SIGALRM, signal.SIGTERM, signal.SIGINT:
        signal.signal(number, interrupted)
    signal.alarm(limit)
    net, code, line = kind(tempfile.mkdtemp(prefix="lanternway-")), 2, "set-up failed"
    try:
        net.wire()
        if option("cap", 0):
            net.flags += ["--upload-cap", option("cap", "")]
        if option("rtt", 0):
            net.delay(option("rtt", 0) / 2000)
        broken = main(net, "--control" in sys.argv)
        code, line = (1, f"BROKEN: {broken}") if broken else (0, "as promised")
    except Setup as e:
        line = f"set-up failed: {e}"
    except Exception:
        traceback.print_exc()
    finally:
        signal.alarm(0)
        net.close()
        keep_logs(net, option("logs", ""))
        unmount(net.folder)
        shutil.rmtree(net.folder, ignore_errors=True)
    print(line, flush=True)
    os._exit(code)  # Threads may still wait for nodes that are gone.


def keep_logs(net: Net, folder: str) -> None:
    if folder:
        os.makedirs(folder, exist_ok=True)
        for log in Path(net.folder).glob("*.log"):
            shutil.copy(log, folder)


def unmount(folder: str) -> None:
    """Detaches what the script has mounted in its folder, so that the folder can go."""
    for line in Path("/proc/self/mounts").read_text().splitlines():
        if line.split()[1].startswith(folder + "/"):
            subprocess.run(["umount", "--lazy", line.split()[1]])
