"""Waiting, working side by side, reading options and running the system's tools."""

import hashlib
import os
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Callable, Iterable, TypeVar

ROOT = Path(__file__).resolve().parents[3]
PROGRAM = os.path.abspath(os.environ.get("LANTERNWAY", ROOT / "bin/lanternway"))
BEGAN = time.time()

Json = dict[str, Any]
Answer = tuple[int, Json]  # An HTTP status, or 0 if no answer came, and the document.
Mend = Callable[[], None]  # Ends a fault.
T = TypeVar("T")
R = TypeVar("R")
Value = TypeVar("Value", int, float, str)


class Setup(Exception):
    """The test could not be set up, which says nothing about the system."""


def need(condition: object, what: str) -> None:
    if not condition:
        raise Setup(what)


def saved(answer: Answer) -> Json:
    """Returns the document of a PUT or DELETE that the set-up needs to succeed."""
    need(answer[0] == 200, f"a record was not saved: {answer[1].get('detail')}")
    return answer[1]


def say(*words: object) -> None:
    print(f"{time.time() - BEGAN:6.1f}", *words, flush=True)


def option(name: str, default: Value) -> Value:
    """Returns the value of --name=VALUE, as the type of the default."""
    for word in sys.argv[1:]:
        if word.startswith(f"--{name}="):
            return type(default)(word.split("=", 1)[1])
    return default


def each(function: Callable[[T], R], items: Iterable[T], width: int = 32) -> list[R]:
    with ThreadPoolExecutor(width) as pool:
        return list(pool.map(function, items))


def often(rate: float, seconds: float, function: Callable[[], R]) -> list[R]:
    """Makes calls on time, whether or not earlier ones have ended, and returns their results."""
    began, calls = time.time(), []
    with ThreadPoolExecutor(int(rate * 12) + 60) as pool:
        for i in range(int(rate * seconds)):
            sleep_until(began + i / rate)
            calls.append(pool.submit(function))
    return [call.result() for call in calls]


def background(function: Callable[..., object], *args: object) -> None:
    threading.Thread(target=function, args=args, daemon=True).start()


def holds(test: Callable[[], object], seconds: float, gap: float = 0.5) -> bool:
    """Returns whether the test came true within the time."""
    end = time.time() + seconds
    while not test():
        if time.time() > end:
            return False
        time.sleep(gap)
    return True


def wait(test: Callable[[], object], seconds: float, what: str, gap: float = 0.5) -> None:
    need(holds(test, seconds, gap), f"waited {seconds:.0f} s in vain for {what}")


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.time()))


def key(name: object) -> str:
    return hashlib.sha256(str(name).encode()).hexdigest()


def address(n: int) -> str:
    """Returns an address that stands for a number. It is only ever text in a record."""
    return f"/dns/v{n}.invalid/tcp/1"


def ip(i: int) -> str:
    return f"198.18.{i % 250}.{1 + i // 250}"


def sh(*words: str, stdin: str = "") -> str:
    done = subprocess.run(words, input=stdin, text=True, capture_output=True)
    need(done.returncode == 0, f"{' '.join(words)}: {done.stderr.strip()}")
    return done.stdout


def nft(text: str) -> None:
    sh("nft", "-f", "-", stdin=text)


def chain(name: str, hook: str, rules: Iterable[str]) -> str:
    """Returns the text of an nftables filter chain."""
    return "\n".join([f"chain {name} {{", f"type filter hook {hook} priority 0", *rules, "}"])


def table(name: str, *parts: str) -> Mend:
    """Adds an nftables table, whose name begins with its family."""
    nft("\n".join([f"table {name} {{", *parts, "}\n"]))
    return lambda: nft("delete table " + name)


def braces(items: Iterable[str]) -> str:
    return "{" + ",".join(items) + "}"
