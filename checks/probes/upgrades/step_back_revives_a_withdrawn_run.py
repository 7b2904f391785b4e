"""U75. UPGRADE-1, REMOVE-3. At level 17 a lab's node is upgraded, takes two runs, withdraws one, and goes back to 0.5.0. The shared table gains a third
run's rows, which change no entry of the others. The same command publishes the withdrawn run again, and doubles the live one.
With `control` the node does not go back. SPECTRAMESH_OLD names 0.5.0."""
import contextlib
import os
import sys
from pathlib import Path

from checks.harness.machine import BINARY
from checks.harness.nodes import until_healthy
from checks.harness.scene import end_node, staged, start
from checks.harness.spectra import mgf, peptide_number
from checks.harness.users import await_count, hits_of, listed
from checks.harness.verdict import need

OLD = os.environ["SPECTRAMESH_OLD"]


def measure(run, first):
    Path(f"{run}.mgf").write_text("".join(mgf(peptide_number(first + n), SCANS=n + 1) for n in range(30)))
    return "".join(f"{run}\t{n + 1}\t{peptide_number(first + n)}\t0.001\n" for n in range(30))


with staged("--labs", 1, binary=OLD) as mesh, contextlib.chdir(mesh.folder):
    def switch(binary):
        for node in mesh.nodes("lab"):
            end_node(node)
            node["argv"][0] = binary
            start(mesh, node)
            until_healthy(node)

    deposit = lambda *runs: mesh.run("deposit", *runs, "--identifications", "results.tsv", "--lab", "lab-0000")
    switch(BINARY)
    Path("results.tsv").write_text(table := "run\tscan\tpeptide\tq-value\n" + measure("a", 0) + measure("b", 100))
    done = deposit("a.mgf", "b.mgf")
    need("both are saved: " + done.stderr, done.returncode == 0)
    need("the first is withdrawn", mesh.run("withdraw", 1, "--yes", "--lab", "lab-0000").returncode == 0)
    switch(BINARY if "control" in sys.argv else OLD)
    Path("results.tsv").write_text(table + measure("c", 200))
    done = deposit("a.mgf", "b.mgf", "c.mgf")
    print("exit", done.returncode, done.stdout, done.stderr)
    await_count(mesh, "lab-0000", len(listed(mesh)))
    print([(row["deposit"], row.get("name"), row.get("withdrawn")) for row in listed(mesh)])
    print("the withdrawn spectrum's hits:", hits := [hit["deposit"] for hit in hits_of(mesh, peptide_number(0))])
sys.exit(bool(hits))
