"""Our labs are too small for a gateway to guess thresholds. Drills make it guess too high, so that faults strike repairs too."""
import re
import time

from .wire import call

DRILL_FLAGS = ["--set", "gateway.repair_drill_every=4"]
COUNTS = ("guessed", "repaired")


def watch(mesh, record, shared, name):
    """Notes a gateway's counters, which start at 0 in each of its processes."""
    while not shared.done.value:
        process = mesh.started[name]
        text = call(mesh.layout["urls"][name], "GET", "/metrics", timeout=5, keep=None)["body"]
        counts = {what: int(count) for what, count in re.findall(r"(?m)^spectramesh_batches_(guessed|repaired)_total (\d+)", str(text))}
        if counts and process == mesh.started[name]:
            record.note("guesses", process=(name, process), **counts)
        time.sleep(1)


def counted(h):
    """At least so many: a killed gateway takes its last second along."""
    latest = {each["process"]: each for each in sorted(h.of("guesses"), key=lambda each: each["at"])}
    return {f"{what} batches": sum(each[what] for each in latest.values()) for what in COUNTS}


def gaps(h):
    if h.layout.get("has_drills"):
        yield from (f"the record has no {what}" for what, count in counted(h).items() if not count)
