"""UPGRADE-4: a lost deposit of 0.3.0 is restored from its files.

A run was deposited with two joined tables of matches, of which one has a further last column. After the upgrade and a lost disk, the same command
refuses the table, and the lab stays damaged. With `control`, both tables have that column."""
import os
import sys

from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number
from checks.harness.verdict import need
from checks.probes.kits.lost_old_deposit import is_restored

CONTROL = "control" in sys.argv
need("SPECTRAMESH_OLD names the binary of 0.3.0", OLD := os.environ.get("SPECTRAMESH_OLD"))
HEAD, NOTE = "scan\tpeptide\tq_value", "\tnote" if CONTROL else ""
TABLE = f"{HEAD}\tnote\n1\t{peptide_number(1)}\t0.001\tnote\n{HEAD}{NOTE}\n2\t{peptide_number(2)}\t0.001{NOTE}\n"

with staged("--labs", 1, binary=OLD) as mesh:
    (file := mesh.folder / "run.mgf").write_text("".join(mgf(peptide_number(scan), SCANS=scan) for scan in (1, 2)))
    (table := mesh.folder / "matches.tsv").write_text(TABLE)
    sys.exit(not is_restored(mesh, OLD, file, "--identifications", table))
