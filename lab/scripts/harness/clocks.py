"""Steps the clocks of one running node, on x86-64.

The paused node's private copy of the kernel's clock_gettime (its vDSO) is pointed at a stub that adds an offset. The
program is unchanged, and so are the machine's clocks. The kernel's stamps on datagrams are not shifted, so a node that
is stepped ahead also takes itself for overloaded until it is stepped back.
"""

import platform
import struct
import time
from pathlib import Path

from .node import Node
from .tools import need

shifts: dict[object, tuple[int, int]] = {}  # By process, the seconds that its monotonic and wall clocks are ahead.


def step(node: Node, wall: int = 0, monotonic: int = 0) -> None:
    """Moves the node's clocks by so many seconds, and lets it go on if it was paused."""
    need(platform.machine() == "x86_64", "clocks can be stepped only on x86-64")
    process = node.process
    assert process
    node.pause()
    time.sleep(0.05)
    was = shifts.get(process, (0, 0))
    shifts[process] = was[0] + monotonic, was[1] + wall
    patch(process.pid, *shifts[process])
    node.resume()


def wake(node: Node, paused_at: float) -> None:
    """Ends a pause as a laptop's sleep ends: the monotonic clock has stood still."""
    step(node, monotonic=-max(int(time.time() - paused_at - 0.2), 0))


def patch(pid: int, monotonic: int, wall: int) -> None:
    mapping = next(line for line in Path(f"/proc/{pid}/maps").read_text().splitlines() if "[vdso]" in line)
    start, end = (int(x, 16) for x in mapping.split()[0].split("-"))
    code = bytes.fromhex("b8e4000000 0f05")  # The system call clock_gettime
    code += bytes.fromhex("83ff01 7508 488106") + struct.pack("<i", monotonic) + b"\xc3"  # Add, if CLOCK_MONOTONIC.
    code += bytes.fromhex("85ff 7507 488106") + struct.pack("<i", wall) + b"\xc3"  # Add, if CLOCK_REALTIME.
    with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
        memory.seek(start)
        image = memory.read(end - start)
        entry, stub = symbol(image, b"__vdso_clock_gettime\0"), len(image) - 64
        memory.seek(start + stub)
        memory.write(code)
        memory.seek(start + entry)
        memory.write(b"\xe9" + struct.pack("<i", stub - entry - 5))  # Jump to the stub.


def symbol(elf: bytes, name: bytes) -> int:
    """Returns the offset of a dynamic symbol."""
    offset, (size, count) = struct.unpack_from("<Q", elf, 0x28)[0], struct.unpack_from("<HH", elf, 0x3A)
    sections = [struct.unpack_from("<IIQQQQIIQQ", elf, offset + i * size) for i in range(count)]
    table = next(s for s in sections if s[1] == 11)
    names = sections[table[6]][4]
    symbols = [struct.unpack_from("<IBBHQQ", elf, at) for at in range(table[4], table[4] + table[5], 24)]
    return int(next(s[4] for s in symbols if elf[names + s[0] :].startswith(name)))
