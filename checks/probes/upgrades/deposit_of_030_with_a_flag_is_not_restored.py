"""UPGRADE-4: a lost deposit of 0.3.0 is restored from its file.

A library with a decoy that 0.3.0 kept was deposited with `--fixed-modification`. After the upgrade and a lost disk, the same command gets 409 and the
lab stays damaged. So it is with `--preset massive-kb` and R12's case. While the deposit is held, the same command fails with "read with other flags",
which is untrue. With `control`, there is no flag."""
import os
import sys

from checks.harness.scene import staged
from checks.harness.spectra import peptide_number, spectrum_of
from checks.harness.verdict import need
from checks.probes.kits.lost_old_deposit import is_restored

CONTROL = "control" in sys.argv
need("SPECTRAMESH_OLD names the binary of 0.3.0", OLD := os.environ.get("SPECTRAMESH_OLD"))
HEAD = "PrecursorMz\tProductMz\tLibraryIntensity\tModifiedPeptide\tPrecursorCharge"


def rows(number, more=""):
    it = spectrum_of(peptide := peptide_number(number))
    return "".join(f"{it['precursor_mz']}\t{mz}\t5\t{peptide}\t2{more}\n" for mz in it["mz"])


TABLE = f"{HEAD}\tProteinIds\n" + rows(1, "\tP1") + rows(2, "\trev_P1")
FLAGS = [] if CONTROL else ["--fixed-modification", "Carbamidomethyl@C"]
with staged("--labs", 1, binary=OLD) as mesh:
    (file := mesh.folder / "library.tsv").write_text(TABLE)
    sys.exit(not is_restored(mesh, OLD, file, *FLAGS))
