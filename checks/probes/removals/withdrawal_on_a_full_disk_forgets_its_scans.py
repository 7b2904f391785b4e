"""withdrawal.md: "Any upload that has one of the deposit's scans is refused with 409, whatever file, table or flags it comes with."

A library of 20,000 spectra is withdrawn while no file can grow beyond 50 KB. Room comes back, and a file with ten of its scans is sent. That must get 409.
With `control` the disk is never full.
"""
import resource
import signal
import sys
import time

from checks.harness.curating import command, searched
from checks.harness.nodes import until_healthy
from checks.harness.scene import log_of, staged, start, stop
from checks.harness.spectra import library
from checks.harness.verdict import need, until, within

with staged("--labs", 1) as mesh:
    stop(mesh, node := mesh.nodes("lab")[0])
    start(mesh, node, before=lambda: signal.signal(signal.SIGXFSZ, signal.SIG_IGN))
    until_healthy(node)
    need("the library is saved", mesh.deposit(0, library(range(1, 20_001)).encode()) == 201)
    until("it is searched", lambda: searched(mesh))
    resource.prlimit(node["pid"], resource.RLIMIT_FSIZE, (-1 if "control" in sys.argv else 50_000, -1))
    print("the withdrawal gets", mesh.at_lab(0, "/v1/deposits/1", method="DELETE")[0])
    within(20, lambda: "erased a withdrawn deposit" in log_of(mesh, node))
    resource.prlimit(node["pid"], resource.RLIMIT_FSIZE, (-1, -1))
    until("it is withdrawn", lambda: mesh.at_lab(0, "/v1/deposits/1", method="DELETE")[0] == 200)
    time.sleep(11)
    (part := mesh.folder / "part.mgf").write_text(library(range(1, 11)))
    command(mesh, "deposit", part)
    time.sleep(2)
    print("a withdrawn scan is searched in", found := searched(mesh))
    (other := mesh.folder / "other.mgf").write_text(library(range(30_001, 30_011)))
    need("another library is saved", command(mesh, "deposit", other) or command(mesh, "deposit", other, "--new"))
sys.exit(bool(found))
