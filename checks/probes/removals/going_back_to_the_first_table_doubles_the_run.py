"""journal/lines.md: "A line has one live deposit." REMOVE-1: after a confirmed withdrawal, hits stop within 10 s.

A curator replaces the table of a run, regrets it, and sends the first table again with another `--column` and `--replace`,
and then with the number that the refusal asks for.
One deposit must be searched, and none once the last receipt is withdrawn. With `control` the third table is a new one."""
import sys
import time

from checks.harness.curating import command, searched
from checks.harness.machine import BINARY
from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number
from checks.harness.verdict import need, unstaged

CONTROL = "control" in sys.argv
sys.excepthook = lambda *error: unstaged(repr(error[1]))


def deposit(mesh, rows, *flags, binary=BINARY):
    """The one run of 40 spectra, with a table of its first so many."""
    (file := mesh.folder / "run.mgf").write_text("".join(mgf(peptide_number(scan), SCANS=scan) for scan in range(1, 41)))
    lines = (f"{scan}\t{peptide_number(scan)}\t{peptide_number(scan) if scan != 2 else peptide_number(2)[::-1]}\n" for scan in range(1, rows + 1))
    (table := mesh.folder / f"{rows}.tsv").write_text("scan\tpeptide\tBest\n" + "".join(lines))
    return command(mesh, "deposit", file, "--identifications", table, "--prefiltered", *flags, binary=binary)


with staged("--labs", 1) as mesh:
    need("the first two readings", deposit(mesh, 20) and deposit(mesh, 30, "--replace=1"))
    any(deposit(mesh, 21 if CONTROL else 20, "--column", "peptide=Best", flag) for flag in ("--replace", "--replace=2", "--replace=1"))
    time.sleep(11)
    print("the run is searched in", before := searched(mesh))
    command(mesh, "status")
    is_confirmed = command(mesh, "withdraw", before[-1], "--yes")
    time.sleep(11)
    print("after the withdrawal it is searched in", after := searched(mesh))
sys.exit(len(before) != 1 or is_confirmed and bool(after))
