"""A bare HTTP client, timed by the kernel so that a starved client makes no answer look late."""

import json
import socket
import struct
import time
from urllib.parse import urlsplit

SO_TIMESTAMPNS = 35


def message(method, path, token=None, body=b"", headers=None):
    fields = {"Host": "127.0.0.1", "Connection": "close", "Content-Length": len(body)}
    if token is not None:
        fields["Authorization"] = f"Bearer {token}"
    fields.update(headers or {})
    head = "".join(f"{name}: {value}\r\n" for name, value in fields.items() if value is not None)
    return f"{method} {path} HTTP/1.1\r\n{head}\r\n".encode() + body


def connect(url, timeout):
    address = urlsplit(url)
    return socket.create_connection((address.hostname, address.port), timeout)


def exchange(url, request, timeout, now):
    """The request left from `began` to `sent`, and the reply came from `first` to `got`."""
    outcome, reply = {"began": now(), "status": None}, bytearray()
    try:
        with connect(url, timeout) as link:
            link.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
            try:
                link.sendall(request)
            except (BrokenPipeError, ConnectionResetError):
                pass  # A refusal may already be waiting.
            outcome["sent"] = now()
            while True:
                data, stamps, _, _ = link.recvmsg(1 << 20 if reply else 1, 64)
                if not data:
                    break
                reply += data
                age = 0
                for _, _, stamp in stamps:
                    seconds, nanoseconds = struct.unpack("qq", stamp)
                    age = max(0, time.time() - seconds - nanoseconds / 1e9)
                outcome["got"] = max(outcome["sent"], now() - age)
                outcome.setdefault("first", outcome["got"])
    except OSError as error:
        outcome["error"] = repr(error)
    outcome.setdefault("got", now())
    return {**outcome, **parse(bytes(reply))}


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
