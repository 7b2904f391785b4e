"""U41. REMOVE-3: "The same file gets 409 for ever." A mesh of 0.3.0 is upgraded, and stays at level 15. A run is deposited and withdrawn. Its table gains
a row, and the same command publishes the run again. With `old_run`, 0.3.0 deposits the run, and the level rises before the second command.
With `control`, the level rises before both. SPECTRAMESH_OLD names 0.3.0."""
import contextlib
import os
import sys
from pathlib import Path

from checks.harness.machine import BINARY
from checks.harness.nodes import metric, until_healthy
from checks.harness.scene import end_node, staged, start
from checks.harness.spectra import mgf, peptide_number
from checks.harness.users import await_count, hits_of, listed
from checks.harness.verdict import need, until

with staged("--labs", 1, binary=os.environ["SPECTRAMESH_OLD"]) as mesh, contextlib.chdir(mesh.folder):
    def upgrade():
        for node in [node for role in ("directory", "aggregator", "gateway", "lab") for node in mesh.nodes(role)]:
            end_node(node)
            node["argv"][0] = BINARY
            start(mesh, node)
            until_healthy(node)
        if sys.argv[1:]:
            until("the level rises", lambda: mesh.run("admin", "raise-level").returncode == 0)
            until("the lab is at level 16", lambda: metric(mesh.nodes("lab")[0], "level") >= 16)

    def deposit(rows):
        Path("run.tsv").write_text("scan\tpeptide\tq-value\n" + "".join(f"{n + 1}\t{peptide_number(n)}\t0.001\n" for n in range(rows)))
        return mesh.run("deposit", "run.mgf", "--identifications", "run.tsv", "--lab", "lab-0000")

    Path("run.mgf").write_text("".join(mgf(peptide_number(n), SCANS=n + 1) for n in range(31)))
    if "old_run" not in sys.argv:
        upgrade()
    need("the run is saved", deposit(30).returncode == 0)
    need("it is withdrawn", mesh.run("withdraw", listed(mesh)[0]["digest"], "--yes", "--lab", "lab-0000").returncode == 0)
    until("its hits stop", lambda: not hits_of(mesh, peptide_number(0)))
    if "old_run" in sys.argv:
        upgrade()
    done = deposit(31)
    print("exit", done.returncode, done.stdout, done.stderr)
    await_count(mesh, "lab-0000", len(listed(mesh)))
    print("the withdrawn spectrum's hits:", hits := [hit["deposit"] for hit in hits_of(mesh, peptide_number(0))])
sys.exit(bool(hits))
