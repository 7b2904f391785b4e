"""promises.md: a lab is `unproven` only if the directory is silent or has just restarted, and "with replicas, another answers".

Two nodes of three get no CPU for 0.7 s at a time, while the third and the directory are well. Searches with `where` must not call the lab `unproven`.
With `control` only one node is starved."""
import sys
import time

from checks.harness.nodes import paused
from checks.harness.scene import staged
from checks.harness.spectra import candidates, queries
from checks.harness.streams import Stream, tally
from checks.harness.users import await_count
from checks.harness.verdict import need, until

with staged("--labs", 1, "--lab-replicas", 3) as mesh:
    until("a receipt", lambda: mesh.deposit(0, candidates(20), "run.mgf&tissue=serum") == 201)
    await_count(mesh, "lab-0000", 1)
    time.sleep(3)
    nodes, stream = mesh.nodes("lab") * 5, Stream(mesh, [0], {"spectra": queries(1), "where": {"tissue": ["serum"]}}, rate=20, connections=30)
    for turn in range(12):
        with paused(*nodes[turn:turn + (1 if "control" in sys.argv else 2)]):
            time.sleep(0.7)
        time.sleep(2)
    stream.stop()
print(seen := tally(stream.outcomes))
need("some answers are complete", "good" in seen)
sys.exit(any("unproven" in word for word in seen))
