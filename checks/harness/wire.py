"""A bare HTTP client, timed by the kernel so that a starved client makes no answer look late."""

import json
import re
import socket
import ssl
import struct
import time
from collections.abc import Callable, Mapping
from contextlib import closing, suppress
from typing import Any
from urllib.parse import urlsplit

from .client import TLS
from .ports import split

SO_TIMESTAMPNS, SO_RCVBUFFORCE = 35, 33
# Room for the longest answer, so that the kernel takes it even while this process does not run.
RECEIVE_BUFFER = 16 << 20


def message(method: str, path: str, token: str | None = None, body: bytes = b"", headers: Mapping[str, object] | None = None) -> bytes:
    """It does not ask the server to hang up: Linux dates unread bytes anew when a FIN joins them."""
    fields = {"Host": "127.0.0.1", "Content-Length": len(body)}
    if token is not None:
        fields["Authorization"] = f"Bearer {token}"
    fields.update(headers or {})
    head = "".join(f"{name}: {value}\r\n" for name, value in fields.items() if value is not None)
    return f"{method} {path} HTTP/1.1\r\n{head}\r\n".encode() + body


def connect(url: str, timeout: float) -> socket.socket:
    """A socket, for a client that times nothing."""
    address = urlsplit(url)
    link = socket.create_connection(split(address.netloc), timeout)
    return TLS.wrap_socket(link) if address.scheme == "https" else link


def stamp_arrivals(link: socket.socket, receive_buffer: int = RECEIVE_BUFFER) -> None:
    """Before it connects. `recvmsg` then tells when the bytes reached the machine."""
    link.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    try:
        link.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, receive_buffer)
    except PermissionError:
        link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, receive_buffer)


class Session:
    """TLS on bytes that the caller reads and writes itself, so that it keeps the kernel's stamps."""

    def __init__(self) -> None:
        self.incoming, self.outgoing, self.waiting = ssl.MemoryBIO(), ssl.MemoryBIO(), b""
        self.tls, self.is_open = TLS.wrap_bio(self.incoming, self.outgoing), False

    def seal(self, plain: bytes = b"") -> bytes:
        """The bytes to send now. What is given before the handshake ends waits for it."""
        self.waiting += plain
        with suppress(ssl.SSLWantReadError):
            self.tls.do_handshake()
            self.is_open = True
            self.waiting = self.waiting[self.tls.write(self.waiting) if self.waiting else 0:]
        return self.outgoing.read()

    def unseal(self, chunk: bytes) -> bytearray:
        self.incoming.write(chunk)
        plain = bytearray()
        with suppress(ssl.SSLWantReadError, ssl.SSLZeroReturnError):
            while piece := self.tls.read(1 << 16):
                plain += piece
        return plain


class TimedLink:
    """A connection, with TLS or without, that knows when the last bytes that it read reached the machine."""

    def __init__(self, url: str, timeout: float) -> None:
        address, self.came, self.held = urlsplit(url), 0.0, 0.0
        self.tls: ssl.SSLObject | None = None
        self.socket = socket.socket()
        try:
            self.socket.settimeout(timeout)
            stamp_arrivals(self.socket)
            self.socket.connect(split(address.netloc))
            if address.scheme == "https":
                self.shake_hands()
        except OSError:
            self.close()
            raise

    def shake_hands(self) -> None:
        """`held` is how long the server took over its part."""
        self.incoming, self.outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self.tls = TLS.wrap_bio(self.incoming, self.outgoing)
        while True:
            try:
                return self.tls.do_handshake()
            except ssl.SSLWantReadError:
                if flight := self.outgoing.read():
                    self.socket.sendall(flight)
                    sent, before = time.time(), self.held
                if not (data := self.receive_raw()):
                    raise ConnectionResetError("closed during the handshake") from None
                self.incoming.write(data)
                self.held = before + max(0, self.came - sent)

    def send(self, data: bytes) -> None:
        if self.tls:
            self.tls.write(data)
            data = self.outgoing.read()
        self.socket.sendall(data)

    def receive_raw(self) -> bytes:
        data, stamps, _, _ = self.socket.recvmsg(1 << 20, 64)
        self.came = time.time()
        for _, _, stamp in stamps:
            seconds, nanoseconds = struct.unpack("qq", stamp)
            self.came = min(self.came, seconds + nanoseconds / 1e9)
        return data

    def receive(self) -> bytes | None:
        """What one read of the socket yields, which over TLS may be nothing yet. None at the end."""
        data = self.receive_raw()
        if not data or not self.tls:
            return data or None
        self.incoming.write(data)
        plain = bytearray()
        with suppress(ssl.SSLWantReadError):
            while piece := self.tls.read(1 << 20):
                plain += piece
        return bytes(plain)

    def close(self) -> None:
        self.socket.close()


def exchange(url: str, request: bytes, timeout: float, now: Callable[[], float]) -> dict[str, Any]:
    """The request left from `began` to `sent`, of which the server `held` some in the handshake. The reply was whole at `got`."""
    outcome: dict[str, Any] = {"began": now(), "status": None}
    reply = bytearray()
    try:
        with closing(TimedLink(url, timeout)) as link:
            with suppress(BrokenPipeError, ConnectionResetError):  # A refusal may already be waiting.
                link.send(request)
            outcome.update(sent=now(), held=link.held)
            while not is_whole(reply) and (data := link.receive()) is not None:
                if data:
                    reply += data
                    outcome["got"] = max(outcome["sent"], now() - (time.time() - link.came))
                    outcome.setdefault("first", outcome["got"])
    except OSError as error:
        outcome["error"] = repr(error)
    outcome.setdefault("got", now())
    return {**outcome, **parse(bytes(reply))}


def is_whole(reply: bytes | bytearray) -> bool:
    """A reply that gives no length is whole only when its connection ends."""
    if (end := reply.find(b"\r\n\r\n")) < 0:
        return False
    head = bytes(reply[:end]).lower()
    if length := re.search(rb"\r\ncontent-length: *(\d+)", head):
        return len(reply) >= end + 4 + int(length[1])
    if b"\r\ntransfer-encoding: chunked" in head:
        return reply.endswith(b"\r\n0\r\n\r\n")
    return head.split()[1:2] in ([b"204"], [b"304"])


def parse(reply: bytes) -> dict[str, Any]:
    head, whole, body = reply.partition(b"\r\n\r\n")
    if not whole:
        return {}
    status, *lines = head.decode("latin-1").split("\r\n")
    headers = {name.lower(): value.strip() for name, _, value in (line.partition(":") for line in lines)}
    if len(body) < int(headers.get("content-length", 0)):
        return {"error": "the body was cut short"}
    try:
        content = json.loads(body)
    except ValueError:
        content = body[:300].decode("latin-1")
    return {"status": int(status.split()[1]), "body": content,
            "type": headers.get("content-type"), "retry_after": headers.get("retry-after")}
