"""An HTTP CONNECT proxy as a hospital runs one, and plain tunnels, either of which can lose its far side."""
import base64
import select
import socket
import threading
from contextlib import suppress


class Tunnels:
    """Leads every connection to one address."""

    def __init__(self, target=None):
        self.target, self.far_sides, self.is_cut = target, [], False
        self.server = socket.create_server(("127.0.0.1", 0), backlog=512)
        self.address = f"127.0.0.1:{self.server.getsockname()[1]}"
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            threading.Thread(target=self.serve, args=(self.server.accept()[0],), daemon=True).start()

    def target_of(self, near):
        return self.target

    def serve(self, near):
        with near, suppress(OSError):
            if not (target := self.target_of(near)):
                return
            if not self.is_cut:
                host, port = target.rsplit(":", 1)
                with socket.create_connection((host, int(port))) as far:
                    self.far_sides.append(far)
                    with suppress(OSError):
                        self.carry(near, far)
                    if far in self.far_sides:
                        return
            while near.recv(1 << 16):  # The near side is told nothing, and its bytes are acknowledged.
                pass

    def carry(self, near, far):
        for side in (near, far):
            side.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while True:
            for side in select.select([near, far], [], [])[0]:
                if not (data := side.recv(1 << 16)):
                    return
                if far in self.far_sides:
                    (far if side is near else near).sendall(data)

    def stop_carrying(self):
        """Both sides of each connection stay open."""
        self.far_sides = []

    def lose_far_sides(self):
        lost, self.far_sides = self.far_sides, []
        for far in lost:
            with suppress(OSError):
                far.shutdown(socket.SHUT_RDWR)


class ConnectProxy(Tunnels):
    """Allows only port 443. It alone knows where the `hosts` are."""

    def __init__(self, hosts, credentials=None):
        self.hosts, self.credentials = hosts, credentials
        super().__init__()

    def target_of(self, near):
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
