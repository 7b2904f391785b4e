"""An HTTP CONNECT proxy as a hospital runs one, and plain tunnels, either of which can lose its far side."""

import base64
import select
import socket
import threading
from contextlib import suppress

from .ports import address_of, split
from .relays import hang_up


class Tunnels:
    """Leads every connection to one address."""

    def __init__(self, target: str | None = None) -> None:
        self.target, self.is_cut = target, False
        self.far_sides: list[socket.socket] = []
        self.server = socket.create_server(("127.0.0.1", 0), backlog=512)
        self.address = address_of(self.server)
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self) -> None:
        while True:
            threading.Thread(target=self.serve, args=(self.server.accept()[0],), daemon=True).start()

    def target_of(self, near: socket.socket) -> str | None:
        return self.target

    def serve(self, near: socket.socket) -> None:
        with near, suppress(OSError):
            if not (target := self.target_of(near)):
                return
            if not self.is_cut:
                with socket.create_connection(split(target)) as far:
                    self.far_sides.append(far)
                    with suppress(OSError):
                        self.carry(near, far)
                    if far in self.far_sides:
                        return
            while near.recv(1 << 16):  # The near side is told nothing, and its bytes are acknowledged.
                pass

    def carry(self, near: socket.socket, far: socket.socket) -> None:
        for side in (near, far):
            side.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while True:
            for side in select.select([near, far], [], [])[0]:
                if not (data := side.recv(1 << 16)):
                    return
                if far in self.far_sides:
                    (far if side is near else near).sendall(data)

    def stop_carrying(self) -> None:
        """Both sides of each connection stay open."""
        self.far_sides = []

    def lose_far_sides(self) -> None:
        lost, self.far_sides = self.far_sides, []
        hang_up(*lost)


class ConnectProxy(Tunnels):
    """Allows only port 443. It alone knows where the `hosts` are."""

    def __init__(self, hosts: dict[str, str], credentials: str | None = None) -> None:
        self.hosts, self.credentials = hosts, credentials
        super().__init__()

    def target_of(self, near: socket.socket) -> str | None:
        head = b""
        while not head.endswith(b"\r\n\r\n"):
            if not (more := near.recv(4096)):
                return None
            head += more
        host, port = head.split()[1].decode().rsplit(":", 1)
        is_stranger = self.credentials and b"Basic " + base64.b64encode(self.credentials.encode()) not in head
        status = 407 if is_stranger else 403 if port != "443" else 200 if host in self.hosts else 502
        near.sendall(f"HTTP/1.1 {status} So\r\n\r\n".encode())
        return self.hosts[host] if status == 200 else None
