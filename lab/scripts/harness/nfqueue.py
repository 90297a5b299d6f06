"""Delays packets in a netfilter queue, for kernels without netem. As a program, it takes a queue and the seconds."""

import collections
import os
import select
import socket
import struct
import sys
import time

NETLINK_NETFILTER, SO_RCVBUFFORCE = 12, 33


def field(kind: int, value: bytes) -> bytes:
    return struct.pack("HH", 4 + len(value), kind) + value + bytes(-len(value) % 4)


def message(kind: int, flags: int, body: bytes) -> bytes:
    return struct.pack("IHHII", 16 + len(body), kind, flags, 0, 0) + body


def enqueue(table: str, queue: int) -> bool:
    """Adds iptables' "-j NFQUEUE" to a table's chain "hold".

    More kernels have that than nftables' "queue", but nft cannot write it.
    """
    target = field(1, b"NFQUEUE\0") + field(2, struct.pack(">I", 3)) + field(3, struct.pack("HHHxx", queue, 1, 1))
    expressions = field(0x8004, field(0x8001, field(1, b"target\0") + field(0x8002, target)))
    rule = field(1, table.encode() + b"\0") + field(2, b"hold\0") + expressions
    begin, end = message(16, 1, b"\0\0\0\n"), message(17, 1, b"\0\0\0\n")
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, NETLINK_NETFILTER) as link:
        link.send(begin + message(10 << 8 | 6, 0xC05, b"\2\0\0\0" + rule) + end)
        return not struct.unpack_from("i", link.recv(4096), 16)[0]


def hold(queue: int, seconds: float) -> None:
    """Lets each packet of a queue go on after so many seconds, for as long as the parent process lives."""
    link, parent = socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, NETLINK_NETFILTER), os.getppid()
    link.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 1 << 26)

    def send(kind: int, attribute: int, value: bytes) -> None:
        link.send(message(3 << 8 | kind, 1, struct.pack(">BBH", 0, 0, queue) + field(attribute, value)))

    send(2, 1, struct.pack(">BxH", 1, 0))  # Bind,
    send(2, 2, struct.pack(">IB", 0, 1))  # copy no contents,
    send(2, 3, struct.pack(">I", 1 << 17))  # and keep this many.
    print("ready", flush=True)
    link.setblocking(False)
    waiting: collections.deque[tuple[float, bytes]] = collections.deque()
    while os.getppid() == parent:
        select.select([link], [], [], max(waiting[0][0] - time.monotonic(), 0.001) if waiting else 1)
        try:
            for _ in range(200):
                packet = link.recv(512)
                if packet[4:6] == b"\0\3":
                    waiting.append((time.monotonic() + seconds, packet[24:28]))
        except OSError:
            pass  # Nothing more is waiting.
        last = None
        while waiting and waiting[0][0] <= time.monotonic():
            last = waiting.popleft()[1]
        if last:
            send(3, 2, struct.pack(">I", 1) + last)  # Accept all up to this one.


if __name__ == "__main__":
    hold(int(sys.argv[1]), float(sys.argv[2]))
