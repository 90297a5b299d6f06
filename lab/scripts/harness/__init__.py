"""Real Lanternway nodes in a network namespace of their own, and the faults that can befall them.

A script calls run(main). main gets a Net and whether --control was given, and returns a line that says what is
broken, or nothing. Node i listens on 198.18.i.1:7500, with its API on port 10000+i. Those addresses exist only in the
namespace. The network is a public one, so nodes have the default upload cap.
"""

from .liars import MIX, Gang
from .net import Net
from .node import Node, Watch
from .script import run
from .tools import PROGRAM, Setup, address, each, ip, key, need, nft, often, option, saved, say, sleep_until, wait

__all__ = ["MIX", "PROGRAM", "Gang", "Net", "Node", "Setup", "Watch", "run"]
__all__ += ["address", "each", "ip", "key", "need", "nft", "often", "option", "saved", "say", "sleep_until", "wait"]
