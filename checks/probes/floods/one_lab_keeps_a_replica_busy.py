"""JN29. limits.md: no lab crowds the others out of the directory.

A lab with a long history keeps naming deposits that it does not have, one request after the other. That must not cost the leader a quarter of a core.
With `control` it sends nothing."""
import os
import sys
import time
from pathlib import Path

from checks.harness.member import sequence
from checks.harness.nodes import leader_of
from checks.harness.scene import crash, staged
from checks.probes.kits.long_service import AsLab, record

HISTORY, SECONDS = 250_000, 8


def cpu_seconds(node):
    user, system = Path(f"/proc/{node['pid']}/stat").read_text().rpartition(")")[2].split()[11:13]
    return (int(user) + int(system)) / os.sysconf("SC_CLK_TCK")


with staged("--labs", 1) as mesh:
    [node], leader = mesh.nodes("lab"), leader_of(mesh.nodes("directory"), timeout=5)
    crash(mesh, node)
    record([lab := AsLab(node, leader)], 1, HISTORY)
    time.sleep(5)
    strangers = b"\x00\x00\x02" + sequence(os.urandom(32) + b"\x00" for _ in range(128))
    began, before = time.monotonic(), cpu_seconds(leader)
    while time.monotonic() < began + SECONDS:
        time.sleep(1) if "control" in sys.argv else lab.repeat([strangers] * 4)
    print(f"the leader has used {(cores := (cpu_seconds(leader) - before) / (time.monotonic() - began)):.2f} cores")
sys.exit(cores > 0.25)
