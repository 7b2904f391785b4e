"""A program that follows the documents of 0.3.0 must keep working.

Deposit 2 has replaced deposit 1. The command of 0.3.0 runs `withdraw 1 2 --yes`, which a lab of 0.3.0 obeys. With `control` the order is 2 1."""
import os
import sys
import time

from checks.harness.curating import command, searched
from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number
from checks.harness.verdict import need, unstaged

CONTROL = "control" in sys.argv
sys.excepthook = lambda *error: unstaged(repr(error[1]))


need("SPECTRAMESH_OLD names the binary of 0.3.0", OLD := os.environ.get("SPECTRAMESH_OLD"))
with staged("--labs", 1) as mesh:
    for spectra in (5, 6):
        body = "".join(mgf(it, SEQ=it) for it in map(peptide_number, range(1, spectra))).encode()
        need("a reading", mesh.at_lab(0, f"/v1/deposits?name=run.mgf&sources={'7' * 64}&revision=3&replace=known", body)[0] == 201)
    command(mesh, "withdraw", *((2, 1) if CONTROL else (1, 2)), "--yes", binary=OLD)
    time.sleep(11)
    print("the run is searched in", found := searched(mesh))
sys.exit(bool(found))
