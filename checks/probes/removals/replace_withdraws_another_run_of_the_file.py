"""replacing.md: with "another table, other flags or another format" the lab "asks for its number", and "if there was nothing to replace, the receipt has a
warning". unidentified.md: a labelled run does not lose its labels "unless you name it with `--replace=NUMBER`". SAV-1: a deposit with a receipt is never lost.

A merged file has two runs, and one table has the matches of both. Run A is deposited. Run B, which never was, is then deposited with the guide's command
`--keep-unidentified --replace`. A's matches must stay searchable, whether the lab saves B or asks. With `control` the same command is for run A, and must
replace it."""
import sys
import time

from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number
from checks.harness.users import hits_of, listed
from checks.harness.verdict import need, until
from checks.probes.kits.unidentified_runs import curate

CONTROL = "control" in sys.argv
with staged("--labs", 1) as mesh:
    home, runs = mesh.folder, {"runA": range(1, 41), "runB": range(101, 141)}
    (home / "merged.mgf").write_text("".join(mgf(peptide_number(scan), TITLE=f"{run}.{scan}.{scan}.2") for run in runs for scan in runs[run]))
    rows = (f"{run}\t{run}.{scan}.{scan}.2\t{peptide_number(scan)}\t2\t0\n" for run in runs for scan in runs[run][:10])
    (home / "all.tsv").write_text("run\ttitle\tpeptide\tcharge\tq\n" + "".join(rows))
    deposit = lambda run, *flags: curate(mesh, "deposit", home / "merged.mgf", "--identifications", home / "all.tsv", "--run", run, *flags)
    need("run A is saved", deposit("runA", "--disease", "Ebola").returncode == 0)
    until("it is searched", lambda: hits_of(mesh, peptide_number(1)))
    deposit("runA" if CONTROL else "runB", "--keep-unidentified", "--replace")
    time.sleep(11)
    kept = sum(bool(hits_of(mesh, peptide_number(scan))) for scan in runs["runA"][:10])
    print(
        f"{kept} of run A's 10 matches are found. Live deposits:", live := [(row["deposit"], row.get("context")) for row in listed(mesh) if not row["retired"]]
    )
sys.exit(kept < 10 or CONTROL and [number for number, _ in live] != [2])
