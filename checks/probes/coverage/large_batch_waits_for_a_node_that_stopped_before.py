"""promises.md, what a fault costs: "A lab's node. With replicas, another answers."

One node of a lab dials one region, and its two peers another. The single node stops 16 times, while batches of 50 spectra come. Every answer must cover the
lab. With `control` each batch has one spectrum."""
import sys
import tempfile
import time

from checks.harness.nodes import all_well, paused, setting
from checks.harness.scene import reconfigure, staged
from checks.harness.spectra import queries
from checks.harness.streams import Stream, tally
from checks.harness.users import fill
from checks.harness.verdict import need

REQUEST = {"spectra": queries(1 if "control" in sys.argv else 50), "deadline_ms": 3000}

with tempfile.NamedTemporaryFile("w", suffix=".toml") as profile:
    print("between_regions_ms = [[0, 20], [20, 0]]", file=profile, flush=True)
    with staged("--labs", 2, "--lab-replicas", 3, "--wan", profile.name) as mesh:
        fill(mesh)
        (single, *peers), seen = mesh.named("lab-0000"), []
        for node in peers:
            reconfigure(mesh, node, leaves=setting(mesh.named("lab-0001")[0], "leaves"))
        all_well(peers, timeout=3)
        for _ in range(16):
            time.sleep(3)
            with paused(single):
                stream = Stream(mesh, range(4), REQUEST, rate=10, connections=10)
                time.sleep(0.95)
                stream.stop()
            seen += stream.outcomes
print(words := tally(seen))
need("some answers are complete", "good" in words)
sys.exit(any(word.startswith("lacks a lab") for word in words))
