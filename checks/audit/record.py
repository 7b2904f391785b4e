"""The record: one JSON line for everything that clients send and get, and for every fault."""

import json
import os
import threading
import time
from pathlib import Path


class Record:
    """Times are Unix times by the monotonic clock, so that setting the machine's clock moves none."""

    def __init__(self, path):
        origin = Path(f"{path}.origin")
        if not origin.exists():
            origin.write_text(repr(time.time() - time.monotonic()))
        self.origin = float(origin.read_text())
        self.file = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT)
        threading.Thread(target=self.watch_machine, daemon=True).start()

    def now(self):
        return self.origin + time.monotonic()

    def note(self, event, **fields):
        os.write(self.file, json.dumps({"event": event, "at": self.now(), **fields}).encode() + b"\n")

    def watch_machine(self):
        """How late a sleeper wakes tells a starved machine from a slow mesh."""
        while True:
            worst = 0
            for _ in range(100):
                before = time.monotonic()
                time.sleep(0.01)
                worst = max(worst, time.monotonic() - before - 0.01)
            self.note("machine", load=os.getloadavg()[0], stall_ms=round(worst * 1000, 1))


def read(paths):
    """The events of several records by kind, each kind in order of time."""
    events = {}
    lines = [line for path in paths for line in Path(path).read_text().splitlines()]
    for event in sorted(map(json.loads, lines), key=lambda event: event["at"]):
        events.setdefault(event["event"], []).append(event)
    return events
