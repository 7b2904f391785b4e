"""Addresses on loopback."""

import os
import random
import socket
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from itertools import chain


def split(address: str) -> tuple[str, int]:
    host, port = address.rsplit(":", 1)
    return host, int(port)


def address_of(listener: socket.socket) -> str:
    return "{}:{}".format(*listener.getsockname())


def free_addresses(count: int) -> list[str]:
    """All different."""
    with ExitStack() as held:
        return [address_of(held.enter_context(socket.create_server(("127.0.0.1", 0)))) for _ in range(count)]


def free_address() -> str:
    return free_addresses(1)[0]


def free_port() -> int:
    return split(free_address())[1]


def low_ports() -> Iterator[int]:
    """From below the range that the kernel hands to outgoing connections, so that no client takes a stopped node's."""
    for port in random.sample(range(12000, 30000), 500):
        with suppress(OSError):
            socket.create_server(("127.0.0.1", port)).close()
            yield port


def first_of_low_ports(count: int) -> int:
    """The first of so many such ports in a row."""
    start = 10000 + os.getpid() % 20 * 1000
    for first in chain(range(start, 32000, 500), range(10000, start, 500)):
        with suppress(OSError):
            for port in range(first, first + count):
                with socket.socket() as probe:
                    probe.bind(("127.0.0.1", port))
            return first
    raise RuntimeError("no free ports")
