"""Looks at what lies on the labs' disks while the run goes on. A restart would tidy up what a running node has forgotten."""
import itertools
import time
from contextlib import suppress
from pathlib import Path

from . import data
from .contexts import TAG
from .wire import Record, call

MARKER_END, MARKER_LETTERS = ("R" + data.UNWEIGHED).encode(), 16


def markers_in(content):
    end = content.find(MARKER_END)
    while end >= 0:
        yield content[end - MARKER_LETTERS:end].decode("latin-1")
        end = content.find(MARKER_END, end + 1)


def inspect(layout, shared, folder, disks):
    """`disks` maps each node of a lab to its `data_dir`."""
    record = Record(folder, "log-inspector")
    for node in itertools.takewhile(lambda _: not shared.stop.value, itertools.cycle(disks)):
        is_well = lambda: call(layout["urls"][node], "GET", "/healthz", timeout=1.5)["status"] == 200
        began, files, markers, contexts = time.time(), set(), set(), set()
        if is_well():
            with suppress(OSError):  # The disk is being replaced.
                files = {path.stem for path in Path(disks[node], "log").glob("*.deposit")}
                for path in Path(disks[node]).iterdir():
                    with suppress(OSError):
                        contexts.update(tag.decode() for tag in TAG.findall(path.read_bytes()))
                for path in Path(disks[node], "index").rglob("*"):
                    with suppress(OSError):
                        markers.update(markers_in(path.read_bytes()))
            if is_well():
                record.note("inspection", node=node, began=began, files=files, markers=markers, contexts=contexts)
        time.sleep(0.5)
