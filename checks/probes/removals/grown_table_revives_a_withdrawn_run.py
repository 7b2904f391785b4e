"""REMOVE-3: "The same file gets 409 for ever." deposits.md: "the same command adds nothing".
A study's runs share one table, and `deposit *.mgf --identifications results.tsv` is run whenever a run is added. The q-values are estimated over all runs, so a
new run's rows let one more match of each old run pass. No old file or row has changed. The withdrawn run is published again, unasked, and the live one is
doubled. With `control`, the new run has a table of its own."""
import contextlib
import sys
from pathlib import Path

from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number
from checks.harness.users import await_count, hits_of, listed
from checks.harness.verdict import need, until

HEADER = "run\tscan\tpeptide\thyperscore\tprotein\n"


def measure(run, first, scores):
    """Writes the run, and returns its rows. The match that scores 20 is a decoy."""
    Path(f"{run}.mgf").write_text("".join(mgf(peptide_number(first + n), SCANS=n + 1) for n in range(len(scores))))
    return "".join(f"{run}\t{n + 1}\t{peptide_number(first + n)}\t{score}\t{'DECOY_' * (score == 20)}P1\n" for n, score in enumerate(scores))


with staged("--labs", 1) as mesh, contextlib.chdir(mesh.folder):
    deposit = lambda table, *runs: mesh.run("deposit", *runs, "--identifications", table, "--lab", "lab-0000")
    Path("results.tsv").write_text(old := HEADER + measure("patient1", 0, [50] * 120 + [20, 19]) + measure("patient2", 200, [50] * 120 + [20, 19]))
    need("both are saved", deposit("results.tsv", "patient1.mgf", "patient2.mgf").returncode == 0)
    need("the first is withdrawn", mesh.run("withdraw", 1, "--yes", "--lab", "lab-0000").returncode == 0)
    until("its hits stop", lambda: not hits_of(mesh, peptide_number(0)))
    rows = measure("patient3", 400, [50] * 200 + [20])
    if "control" in sys.argv:
        Path("third.tsv").write_text(HEADER + rows)
        need("the third is saved", deposit("third.tsv", "patient3.mgf").returncode == 0)
        done = deposit("results.tsv", "patient1.mgf", "patient2.mgf")
    else:
        Path("results.tsv").write_text(old + rows)
        done = deposit("results.tsv", "patient1.mgf", "patient2.mgf", "patient3.mgf")
    print("exit", done.returncode, done.stdout, done.stderr)
    await_count(mesh, "lab-0000", len(listed(mesh)))
    print("the withdrawn spectrum's hits:", hits := [hit for hit in hits_of(mesh, peptide_number(0)) if hit["peptide"] == peptide_number(0)])
sys.exit(bool(hits))
