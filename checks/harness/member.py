"""Speaks the protocol between nodes with a member's own key: mutual TLS, a greeting, and frames of postcard.

It follows crates/net/src/{handshake,rpc}.rs and crates/directory/src/protocol.rs, and takes the newest version of each node.
"""

import socket
import ssl
import struct
import tomllib
from collections.abc import Iterable
from pathlib import Path

from .nodes import Node, setting
from .ports import split
from .scene import Scene

SEARCH, DIRECTORY, RAFT, REPLICATION, ENROLMENT = range(5)


def number(value: int) -> bytes:
    return bytes([value]) if value < 0x80 else bytes([value & 0x7F | 0x80]) + number(value >> 7)


def take_number(data: bytes, at: int = 0) -> tuple[int, int]:
    """The number, and where it ends."""
    value = shift = 0
    while data[at] & 0x80:
        value, shift, at = value | (data[at] & 0x7F) << shift, shift + 7, at + 1
    return value | data[at] << shift, at + 1


def blob(data: bytes) -> bytes:
    return number(len(data)) + data


def sequence(items: Iterable[bytes]) -> bytes:
    items = list(items)
    return number(len(items)) + b"".join(items)


class Reader:
    def __init__(self, data: bytes, at: int = 0) -> None:
        self.data, self.at = data, at

    def number(self) -> int:
        value, self.at = take_number(self.data, self.at)
        return value

    def raw(self, count: int) -> bytes:
        self.at += count
        return self.data[self.at - count:self.at]

    def blob(self) -> bytes:
        return self.raw(self.number())


# Sets of precursor bins are Roaring bitmaps. All bins are six runs, in 90 bytes.
NO_BINS = blob(struct.pack("<II", 12346, 0))
ALL_BINS = blob(struct.pack("<IB", 12347 | 5 << 16, 0x3F) + b"".join(struct.pack("<HH", key, 0xFFFF) for key in range(6))
                + bytes(24) + struct.pack("<HHH", 1, 0, 0xFFFF) * 6)
STATUS = b"\x09"


def new_deposit(digest: bytes, name: bytes = b"", *, spectra: int = 1, bins: bytes = NO_BINS) -> bytes:
    return digest + blob(name) + number(spectra) + bins


def for_lab(change: bytes) -> bytes:
    return b"\x00\x00" + change


def withdraw(deposit: int) -> bytes:
    return for_lab(b"\x03" + number(deposit))


def record(deposit: bytes) -> bytes:
    return for_lab(b"\x05" + deposit)


def publish(count: int) -> bytes:
    return for_lab(b"\x06" + number(count))


def restore(first: int = 1, deposits: Iterable[bytes] = (), *, retired: Iterable[int] = (), withdrawn: Iterable[int] = (), published: int = 0) -> bytes:
    """`LabChange::Restore`, which takes 128 records or 2,048 removals at a time."""
    removals = sequence(map(number, retired)) + sequence(map(number, withdrawn))
    return for_lab(b"\x07" + number(first) + sequence(deposits) + NO_BINS + removals + b"\x00" + number(published))


def deposit_page(after: int = 0) -> bytes:
    """Asks for the lab's own records. A majority confirms the answer."""
    return b"\x03" + number(after)


class Refused(OSError):
    pass


def credentials(folder: Path | str) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain(Path(folder, "node.pem"), Path(folder, "node.key"))
    return context


class Link:
    """One connection. Everything raises OSError if the other end does not let this key in."""

    def __init__(self, address: str, key: ssl.SSLContext, service: int, timeout: float = 10) -> None:
        plain = socket.create_connection(split(address), timeout)
        plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.socket, self.calls = key.wrap_socket(plain), 0
        self.socket.sendall(struct.pack("<HHBB", 0xFFFF, 2, service, 0))
        welcome = self.read(struct.unpack("<HH", self.read(4))[1])
        if welcome[0] != 0:
            self.close()
            raise Refused(welcome[2:].decode(errors="replace"))

    def read(self, count: int) -> bytes:
        data = bytearray()
        while len(data) < count:
            if not (piece := self.socket.recv(min(count - len(data), 1 << 20))):
                raise ConnectionResetError("the connection was closed")
            data += piece
        return bytes(data)

    def send(self, *frames: bytes) -> None:
        self.socket.sendall(b"".join(struct.pack("<I", len(frame)) + frame for frame in frames))

    def receive(self) -> bytes:
        return self.read(struct.unpack("<I", self.read(4))[0])

    def ask(self, *requests: bytes) -> None:
        self.send(*(number(self.calls + place + 1) + request for place, request in enumerate(requests)))
        self.calls += len(requests)

    def reply(self) -> tuple[bool, bytes]:
        """Whether the call succeeded, and the rest of its reply."""
        frame = self.receive()
        _, at = take_number(frame)
        return frame[at] == 0, frame[at + 1:]

    def call(self, request: bytes) -> tuple[bool, bytes]:
        self.ask(request)
        return self.reply()

    def repeat(self, requests: Iterable[bytes], at_once: int = 16) -> int:
        """Makes the calls, so many at a time, and counts those that succeed."""
        requests, good = list(requests), 0
        for start in range(0, len(requests), at_once):
            self.ask(*(some := requests[start:start + at_once]))
            good += sum(self.reply()[0] for _ in some)
        return good

    def close(self) -> None:
        self.socket.close()


def keys_of(mesh: Scene, node: Node) -> Path:
    return Path(mesh.folder, "nodes", node["name"])


def replicas_of(mesh: Scene) -> list[str]:
    return list(tomllib.loads((mesh.folder / "admin.toml").read_text())["directory"])


def caller(mesh: Scene, name: str, replica: Node) -> Link:
    """To a replica of the directory, with the key of the node of that name."""
    return Link(setting(replica, "listen"), credentials(mesh.folder / "nodes" / name), DIRECTORY, timeout=20)
