"""Five seconds after a fault ends, its labs are covered again.

Five replicas around the world are restored from a backup, three times. From 5 s after they were started, every answer must cover all eight labs,
which have no fault. With `control` the replicas run on."""
import sys
import time

from checks.harness.nodes import paused
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import queries
from checks.harness.streams import Stream, tally
from checks.harness.users import fill
from checks.harness.verdict import need
from checks.probes.kits.old_disks import back_up, go_back

with staged("--labs", 8, "--wan", "global", "--directory-replicas", 5) as mesh:
    replicas, seen = [] if "control" in sys.argv else mesh.nodes("directory"), []
    with paused(*replicas):
        back_up(mesh, replicas)
    fill(mesh)
    stream = Stream(mesh, range(4), {"spectra": queries(2)}, rate=10, connections=20)
    time.sleep(10)
    for _ in range(3):
        stop(mesh, *replicas)
        go_back(mesh, replicas)
        for replica in replicas:
            start(mesh, replica)
        began = time.monotonic()
        time.sleep(17)
        seen += stream.between(began + 5, began + 15)
    stream.stop()
print(words := tally(seen))
need("some answers are complete", "good" in words)
sys.exit(len(words) > 1)
