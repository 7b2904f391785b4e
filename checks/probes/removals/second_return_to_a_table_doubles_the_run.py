"""journal/lines.md: "A line has one live deposit." REMOVE-1. Z8: no deposit is revived beside a searched one of its line.

Table B replaces table A. The curator goes back to A as the lab advises, and then to B, again as it advises. One deposit must be searched.
With `control` the last table is a new one."""
import sys
import time

from checks.harness.curating import command, searched
from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number
from checks.harness.verdict import need, unstaged

sys.excepthook = lambda *error: unstaged(repr(error[1]))
BEST = "--column", "peptide=Best"


def deposit(mesh, rows, *flags):
    (file := mesh.folder / "run.mgf").write_text("".join(mgf(peptide_number(scan), SCANS=scan) for scan in range(1, 41)))
    lines = (f"{scan}\t{peptide_number(scan)}\t{peptide_number(scan) if scan != 2 else peptide_number(2)[::-1]}\n" for scan in range(1, rows + 1))
    (table := mesh.folder / f"{rows}.tsv").write_text("scan\tpeptide\tBest\n" + "".join(lines))
    return command(mesh, "deposit", file, "--identifications", table, "--prefiltered", *flags)


with staged("--labs", 1) as mesh:
    need("the first two readings", deposit(mesh, 20) and deposit(mesh, 30, "--replace=1"))
    need("the way back", command(mesh, "withdraw", 2, "--yes") and deposit(mesh, 20, *BEST, "--replace=1"))
    any(deposit(mesh, 31 if "control" in sys.argv else 30, *BEST, flag) for flag in ("--replace", "--replace=3", "--replace=2"))
    time.sleep(11)
    print("the run is searched in", before := searched(mesh))
    is_confirmed = command(mesh, "withdraw", before[-1], "--yes")
    time.sleep(11)
    print("after the withdrawal it is searched in", after := searched(mesh))
sys.exit(len(before) != 1 or is_confirmed and bool(after))
