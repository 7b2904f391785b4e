"""UPGRADE-4: a lost deposit of 0.3.0 is restored from its files.

A run was deposited with two joined tables of matches, of which one has a further last column. After the upgrade and a lost disk, the same command
refuses the table, and the lab stays damaged. With `control`, both tables have that column."""
import os
import shutil
import sys

from checks.harness.launcher import run
from checks.harness.machine import BINARY
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import mgf, peptide_number
from checks.harness.users import listed
from checks.harness.verdict import need, until, within

CONTROL = "control" in sys.argv
need("SPECTRAMESH_OLD names the binary of 0.3.0", OLD := os.environ.get("SPECTRAMESH_OLD"))
HEAD, NOTE = "scan\tpeptide\tq_value", "\tnote" if CONTROL else ""
TABLE = f"{HEAD}\tnote\n1\t{peptide_number(1)}\t0.001\tnote\n{HEAD}{NOTE}\n2\t{peptide_number(2)}\t0.001{NOTE}\n"

with staged("--labs", 1, binary=OLD) as mesh:
    (file := mesh.folder / "run.mgf").write_text("".join(mgf(peptide_number(scan), SCANS=scan) for scan in (1, 2)))
    (table := mesh.folder / "matches.tsv").write_text(TABLE)
    words = ["deposit", file, "--identifications", table, "--lab", "lab-0000", "--mesh", mesh.folder]
    need("0.3.0 saves both entries", run(*words, binary=OLD).returncode == 0 and listed(mesh)[0]["spectra"] == 2)
    [lab] = mesh.nodes("lab")
    stop(mesh, lab)
    shutil.rmtree(lab["data_dir"])
    lab["argv"][0] = BINARY
    start(mesh, lab)
    until("the lab misses it", lambda: any("restore" in row for row in listed(mesh)))
    done = run(*words)
    print(done.stdout, done.stderr)
    sys.exit(not within(3, lambda: [(row["deposit"], row["spectra"], "restore" in row) for row in listed(mesh)] == [(1, 2, False)]))
