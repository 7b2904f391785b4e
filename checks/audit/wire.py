"""A bare HTTP client, timed by the kernel so that a starved client makes no answer look late."""

import json
import re
import socket
import ssl
import struct
import time
from contextlib import closing, suppress
from urllib.parse import urlsplit

SO_TIMESTAMPNS, SO_RCVBUFFORCE = 35, 33
# Room for the longest answer, so that the kernel takes it even while this process does not run.
RECEIVE_BUFFER = 16 << 20
TLS = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
TLS.check_hostname, TLS.verify_mode = False, ssl.CERT_NONE


def message(method, path, token=None, body=b"", headers=None):
    """It does not ask the server to hang up: Linux dates unread bytes anew when a FIN joins them."""
    fields = {"Host": "127.0.0.1", "Content-Length": len(body)}
    if token is not None:
        fields["Authorization"] = f"Bearer {token}"
    fields.update(headers or {})
    head = "".join(f"{name}: {value}\r\n" for name, value in fields.items() if value is not None)
    return f"{method} {path} HTTP/1.1\r\n{head}\r\n".encode() + body


def connect(url, timeout):
    """A socket, for a client that times nothing."""
    address = urlsplit(url)
    link = socket.create_connection((address.hostname, address.port), timeout)
    return TLS.wrap_socket(link) if address.scheme == "https" else link


class TimedLink:
    """A connection, with TLS or without, that knows when the last bytes that it read reached the machine."""

    def __init__(self, url, timeout):
        address, self.tls, self.came, self.held = urlsplit(url), None, None, 0
        self.socket = socket.socket()
        try:
            self.socket.settimeout(timeout)
            self.socket.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
            self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            try:
                self.socket.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, RECEIVE_BUFFER)
            except PermissionError:
                self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, RECEIVE_BUFFER)
            self.socket.connect((address.hostname, address.port))
            if address.scheme == "https":
                self.shake_hands()
        except OSError:
            self.close()
            raise

    def shake_hands(self):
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

    def send(self, data):
        if self.tls:
            self.tls.write(data)
            data = self.outgoing.read()
        self.socket.sendall(data)

    def receive_raw(self):
        data, stamps, _, _ = self.socket.recvmsg(1 << 20, 64)
        self.came = time.time()
        for _, _, stamp in stamps:
            seconds, nanoseconds = struct.unpack("qq", stamp)
            self.came = min(self.came, seconds + nanoseconds / 1e9)
        return data

    def receive(self):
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

    def close(self):
        self.socket.close()


def exchange(url, request, timeout, now):
    """The request left from `began` to `sent`, of which the server `held` some in the handshake. The reply was whole at `got`."""
    outcome, reply = {"began": now(), "status": None}, bytearray()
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


def is_whole(reply):
    """A reply that gives no length is whole only when its connection ends."""
    if (end := reply.find(b"\r\n\r\n")) < 0:
        return False
    head = bytes(reply[:end]).lower()
    if length := re.search(rb"\r\ncontent-length: *(\d+)", head):
        return len(reply) >= end + 4 + int(length[1])
    if b"\r\ntransfer-encoding: chunked" in head:
        return reply.endswith(b"\r\n0\r\n\r\n")
    return head.split()[1:2] in ([b"204"], [b"304"])


def parse(reply):
    head, whole, body = reply.partition(b"\r\n\r\n")
    if not whole:
        return {}
    status, *lines = head.decode("latin-1").split("\r\n")
    headers = {name.lower(): value.strip() for name, _, value in (line.partition(":") for line in lines)}
    if len(body) < int(headers.get("content-length", 0)):
        return {"error": "the body was cut short"}
    try:
        body = json.loads(body)
    except ValueError:
        body = body[:300].decode("latin-1")
    return {"status": int(status.split()[1]), "body": body,
            "type": headers.get("content-type"), "retry_after": headers.get("retry-after")}
