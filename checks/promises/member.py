"""Speaks to nodes with a member's own key: mutual TLS, a greeting, and frames of postcard.

This is the only part of the check that knows more than the documents say. It learns the versions from the nodes.
"""
import os
import socket
import ssl
import struct

SEARCH, DIRECTORY, RAFT, REPLICATION = range(4)
FETCH, CHUNK, END = 2, 5, 6
NO_BINS = bytes([8]) + struct.pack("<II", 12346, 0)
EVERY_BIN = struct.pack("<IB", 12347 | 5 << 16, 0x3F) + b"".join(struct.pack("<HH", key, 0xFFFF) for key in range(6)) + bytes(24) + struct.pack("<HHH", 1, 0, 0xFFFF) * 6


def number(value):
    return bytes([value]) if value < 0x80 else bytes([value & 0x7F | 0x80]) + number(value >> 7)


def records_after(count):
    """Asks the directory for the lab's own records. A majority confirms the answer."""
    return b"\x03" + number(count)


def swelling_restore():
    """16 KB that stand for 6 MB. Its numbers leave a gap, so the directory can only reject it."""
    records = b"".join(os.urandom(32) + b"\x00\x01" + number(len(EVERY_BIN)) + EVERY_BIN for _ in range(128))
    return b"\x00\x00\x07" + number(900000) + number(128) + records + NO_BINS + bytes(4)


def swelling_reply(version):
    """A lab's reply to no request, with 32 MB of empty ceilings."""
    count = (16 << 20) - 16
    return version + b"\x00\x01\x00\x00\x00" + number(count) + bytes(2 * count)


def credentials(folder):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain(folder / "node.pem", folder / "node.key")
    return context


class Link:
    """One connection. Everything raises OSError if the other end does not let this key in."""
    version = 4

    def __init__(self, address, key, service):
        host, port = address.rsplit(":", 1)
        self.socket = key.wrap_socket(socket.create_connection((host, int(port)), 4))
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.socket.sendall(struct.pack("<HHBB", Link.version, 2, service, 0))
        Link.version, length = struct.unpack("<HH", self.read(4))
        if self.read(length)[0]:
            raise PermissionError("not welcome")

    def read(self, count):
        data = bytearray()
        while len(data) < count:
            if not (piece := self.socket.recv(min(count - len(data), 1 << 20))):
                raise ConnectionResetError("the connection was closed")
            data += piece
        return bytes(data)

    def send(self, *frames):
        self.socket.sendall(b"".join(struct.pack("<I", len(frame)) + frame for frame in frames))

    def receive(self):
        return self.read(struct.unpack("<I", self.read(4))[0])

    def call(self, request):
        """Whether the directory carried it out."""
        self.send(b"\x01" + request)
        return self.receive()[1] == 0

    def fetch(self, digest):
        """Whether a lab's node hands out any of a deposit's file."""
        self.send(bytes([FETCH]) + bytes.fromhex(digest))
        has_bytes = False
        while (kind := self.receive()[0]) != END:
            has_bytes |= kind == CHUNK
        return has_bytes
