"""U41. REMOVE-3: "The same file gets 409 for ever." 0.3.0 deposits a run, and it is withdrawn. The mesh is stopped and upgraded. The run's table gains
a row, and the same command publishes the run again. With `control`, the upgrade comes before both. SPECTRAMESH_OLD names 0.3.0."""
import contextlib
import os
import sys
from pathlib import Path

from checks.harness.launcher import run
from checks.harness.machine import BINARY
from checks.harness.nodes import all_well
from checks.harness.scene import staged, upgrade_stopped
from checks.harness.spectra import mgf, peptide_number
from checks.harness.users import await_count, hits_of, listed
from checks.harness.verdict import need, until

with staged("--labs", 1, binary=os.environ["SPECTRAMESH_OLD"]) as mesh, contextlib.chdir(mesh.folder):
    def upgrade():
        upgrade_stopped(mesh)
        all_well(mesh.layout["nodes"])

    def deposit(rows, binary=BINARY):
        Path("run.tsv").write_text("scan\tpeptide\tq-value\n" + "".join(f"{n + 1}\t{peptide_number(n)}\t0.001\n" for n in range(rows)))
        return run("deposit", "run.mgf", "--identifications", "run.tsv", "--lab", "lab-0000", "--mesh", mesh.folder, binary=binary)

    Path("run.mgf").write_text("".join(mgf(peptide_number(n), SCANS=n + 1) for n in range(31)))
    if is_control := "control" in sys.argv:
        upgrade()
    need("the run is saved", deposit(30, BINARY if is_control else os.environ["SPECTRAMESH_OLD"]).returncode == 0)
    need("it is withdrawn", mesh.run("withdraw", listed(mesh)[0]["digest"], "--yes", "--lab", "lab-0000").returncode == 0)
    until("its hits stop", lambda: not hits_of(mesh, peptide_number(0)))
    if not is_control:
        upgrade()
    done = deposit(31)
    print("exit", done.returncode, done.stdout, done.stderr)
    await_count(mesh, "lab-0000", len(listed(mesh)))
    print("the withdrawn spectrum's hits:", hits := [hit["deposit"] for hit in hits_of(mesh, peptide_number(0))])
sys.exit(bool(hits))
