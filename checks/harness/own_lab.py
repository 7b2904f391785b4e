"""A lab of our own making, which speaks the search protocol to a leaf."""

import select
import ssl
import struct
import threading
import time
from collections.abc import Callable
from contextlib import suppress

from .member import ALL_BINS, SEARCH, Link, Reader, blob, number

Query = tuple[int, float, int, int]
"""Its place in the batch, its precursor, its charge, and how many peaks it has."""


class OwnLab:
    """Takes a lab's place at one leaf. It claims every bin, and answers each search with `hits_for(spectra, ordinal)`: at once, or just in time."""

    def __init__(self, address: str, key: ssl.SSLContext, lab: int) -> None:
        self.link, self.is_late = Link(address, key, SEARCH), False
        self.era: int | None = None
        self.replies: list[tuple[float, bytes]] = []
        self.bars: list[str] = []
        """The peptide of each bar that it has been sent."""
        self.hits_for: Callable[[list[Query], int], bytes] = lambda spectra, ordinal: b""
        self.version = (first := self.link.receive())[:1]
        self.send(b"\x03\x00\x01" + number(lab) + b"\x00\x02\x00\x00")
        self.read(Reader(first, 1))
        threading.Thread(target=self.serve, daemon=True).start()

    def send(self, message: bytes) -> None:
        self.link.send(self.version + message)

    def serve(self) -> None:
        with suppress(OSError):
            while True:
                if self.link.socket.pending() or select.select([self.link.socket], [], [], 0.005)[0]:
                    self.read(Reader(self.link.receive(), 1))
                now = time.monotonic()
                for due, reply in self.replies:
                    self.send(reply if due <= now else b"\x01")
                self.replies = [(due, reply) for due, reply in self.replies if due > now]

    def read(self, frame: Reader) -> None:
        end_of_heads = 5 + struct.unpack("<I", frame.raw(4))[0]
        self.entries = Reader(frame.data, end_of_heads)
        while frame.at < end_of_heads:
            kind = frame.number()
            if kind == 0:
                self.read_request(frame)
            elif kind == 1:
                stamp = frame.number()
                if frame.raw(1)[0]:
                    self.send(b"\x02" + number(stamp))
            elif kind == 3:  # A hint, which is not heeded.
                frame.number(), frame.number(), frame.number(), [frame.number() for _ in range(frame.number())]
            else:
                frame.number(), kind == 5 and frame.number()

    def read_request(self, frame: Reader) -> None:
        request, budget_ms, _ = frame.number(), frame.number(), frame.raw(1)
        if frame.raw(1)[0]:  # Only the researcher, the batch, its size and its priority differ from the last request's.
            frame.blob(), frame.raw(8), frame.number(), frame.number()
        else:
            frame.number(), frame.raw(10), frame.blob(), frame.raw(9), frame.number(), frame.blob(), [frame.blob() for _ in range(frame.number())]
            era = [frame.number() for _ in range(3)][2]
            self.may_name_its_state = any(frame.raw(5)[2:4])
            frame.number(), frame.number(), frame.raw(1)
            if self.era != era:
                self.era = era
                self.send(b"\x04" + number(era) + b"\x00\x01\x00" + ALL_BINS + b"\x00")
        frame.number(), frame.blob()  # The pin may only be named, in a list that an earlier frame gave.
        for _ in range(frame.number()):
            self.ordinal = [frame.number() for _ in range(6)][1]
            frame.raw(8), frame.number(), frame.number()
        frame.raw(1)
        ordinal, packed, at, spectra = self.ordinal, self.entries.raw(frame.number()), 0, []
        while at < len(packed):
            precursor, charge, peaks, high = struct.unpack_from("<IBBB", packed, at + 4)
            spectra.append((packed[at], precursor / 1e5, charge, peaks))
            has_bars, at = packed[at + 3] >> 7, at + 11 + 3 * peaks + high
            if has_bars:
                bars = Reader(packed[at + 1:at + 1 + packed[at]])
                at += 1 + len(bars.data)
                while bars.at < len(bars.data):
                    self.bars.append(bars.raw(bars.raw(4)[0]).decode())
        due = time.monotonic() + (budget_ms / 1000 - 0.04) * self.is_late
        reply = b"\x00" + number(request) + b"\x01" + number(ordinal) + b"\x00" + blob(self.hits_for(spectra, ordinal)) + b"\x00\x00\x00\x00"
        self.replies.append((due, reply))


def perfect_hit(spectrum: Query, ordinal: int, index: int, peptide: bytes, usi: bytes = b"") -> bytes:
    place, precursor, charge, peaks = spectrum
    return struct.pack("<BBHIIIdBI", place, peaks, ordinal, 1_000_000, 1, index, precursor, charge, len(peptide) | len(usi) << 11) + peptide + usi
