"""TCP relays on loopback, to stand between two nodes or before one."""

import queue
import socket
import threading
import time
from contextlib import suppress

from .ports import address_of, split


def hang_up(*ends: socket.socket) -> None:
    for end in ends:
        with suppress(OSError):
            end.shutdown(socket.SHUT_RDWR)


class Relay:
    """Leads the connections to `address` on to `target`, unless it `is_shut`."""

    def __init__(self, target: str, address: str = "127.0.0.1:0") -> None:
        self.target, self.listener, self.is_shut, self.carried = split(target), socket.create_server(split(address)), False, 0
        self.address = address_of(self.listener)
        self.sockets: list[socket.socket] = []
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self) -> None:
        with suppress(OSError):
            while True:
                near = self.listener.accept()[0]
                try:
                    if self.is_shut:
                        raise ConnectionRefusedError
                    far = socket.create_connection(self.target)
                except OSError:
                    near.close()
                    continue
                for end in (near, far):
                    end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                self.sockets += [near, far]
                for way, ends in enumerate([(near, far), (far, near)]):
                    threading.Thread(target=self.carry, args=(way, *ends), daemon=True).start()

    def carry(self, way: int, source: socket.socket, sink: socket.socket) -> None:
        """Way 0 leads to the target, and way 1 back."""
        with suppress(OSError):
            while data := source.recv(1 << 16):
                sink.sendall(data)
        hang_up(source, sink)

    def shut(self) -> None:
        self.is_shut = True
        hang_up(*self.sockets)


class NarrowInlet(Relay):
    """Each connection carries `bytes_per_s` to the target, and any amount back."""

    def __init__(self, target: str, address: str, bytes_per_s: float) -> None:
        self.bytes_per_s = bytes_per_s
        super().__init__(target, address)

    def carry(self, way: int, source: socket.socket, sink: socket.socket) -> None:
        with suppress(OSError):
            while data := source.recv(1 << 15):
                sink.sendall(data)
                if not way:
                    self.carried += len(data)
                    time.sleep(len(data) / self.bytes_per_s)
        hang_up(source, sink)


class SharedLink(Relay):
    """All its connections share `bytes_per_s` in each direction, and each burst towards the target waits `delay_s`. After `close`, it refuses connections."""

    def __init__(self, target: str, bytes_per_s: float | None = None, delay_s: float = 0) -> None:
        self.rate, self.delay_s, self.lock, self.free_at = bytes_per_s, delay_s, threading.Lock(), [0.0, 0.0]
        super().__init__(target)
        self.listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)

    def carry(self, way: int, source: socket.socket, sink: socket.socket) -> None:
        try:
            while piece := source.recv(8192):
                self.carried += len(piece)
                time.sleep(0 if way else self.delay_s)
                if self.rate:
                    with self.lock:
                        due = self.free_at[way] = max(self.free_at[way], time.monotonic() - 0.02) + len(piece) / self.rate
                    time.sleep(max(0, due - time.monotonic()))
                sink.sendall(piece)
            sink.shutdown(socket.SHUT_WR)
        except OSError:
            self.reset(source, sink)

    @staticmethod
    def reset(*ends: socket.socket) -> None:
        for end in ends:
            hang_up(end)
            end.close()

    def close(self) -> None:
        self.reset(self.listener, *self.sockets)


class LongLink(Relay):
    """A way that can be narrowed or lengthened, can drop all in silence, or can reject it as a firewall does."""

    drops = False
    bytes_per_s: float | None = None
    round_trip: float = 0

    def carry(self, way: int, source: socket.socket, sink: socket.socket) -> None:
        on_the_way: queue.Queue[tuple[float, bytes]] = queue.Queue(256)

        def deliver() -> None:
            with suppress(OSError):
                while (piece := on_the_way.get())[1]:
                    time.sleep(max(0, piece[0] - time.monotonic()))
                    sink.sendall(piece[1])
                    self.carried += len(piece[1])
            hang_up(sink)

        threading.Thread(target=deliver, daemon=True).start()
        with suppress(OSError):
            while data := source.recv(8192):
                while self.drops:
                    time.sleep(0.05)
                time.sleep(len(data) / self.bytes_per_s if self.bytes_per_s else 0)
                on_the_way.put((time.monotonic() + self.round_trip / 2, data))
        on_the_way.put((0, b""))

    def reject(self) -> None:
        """From now on, open connections carry nothing, and new ones are refused."""
        self.drops = True
        self.listener.shutdown(socket.SHUT_RDWR)
        self.listener.close()
