"""UPGRADE-4, and journal/readers-between-levels.md: a lost deposit of 0.3.0 is restored from its file.

Two tables of fragments were joined, and one has a further last column. 0.3.0 reads them rightly. After the upgrade and a lost disk, the same file
gets 409, "this release cannot read it", and the lab stays damaged. With `control`, both tables have that column."""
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


SECOND = f"{HEAD}\tIonMobility\n" + rows(2, "\t0.8") if CONTROL else f"{HEAD}\n" + rows(2)
TABLE, FLAGS = f"{HEAD}\tIonMobility\n" + rows(1, "\t0.9") + SECOND, []
with staged("--labs", 1, binary=OLD) as mesh:
    (file := mesh.folder / "library.tsv").write_text(TABLE)
    sys.exit(not is_restored(mesh, OLD, file, *FLAGS))
