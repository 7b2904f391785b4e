"""FILE-5, and: sound files that 0.3.0 read rightly give the same entries.

Rows with decoy=0 whose protein is HIV's Rev, written `HXB2_Rev` or `HIV-1_NL4-3_Rev`, are left out as decoys. A library with ProteinGroup `Q9SE43`
and ProteinName `REV_ARATH` (Arabidopsis's REVOLUTA; both names from memory) is refused whole, and the message advises marking the target as a decoy.
With `control`, the proteins are Tat and PHB."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import peptide_number, spectrum_of
from checks.harness.users import listed

CONTROL = "control" in sys.argv
HEAD = "PrecursorMz\tProductMz\tLibraryIntensity\tModifiedPeptide\tPrecursorCharge"


def rows(number, more=""):
    it = spectrum_of(peptide := peptide_number(number))
    return "".join(f"{it['precursor_mz']}\t{mz}\t5\t{peptide}\t2{more}\n" for mz in it["mz"])


COLUMNS = [("ProteinId", "HXB2_Rev"), ("ProteinId", "HIV-1_NL4-3_Rev"), ("ProteinGroup\tProteinName", "Q9SE43\tREV_ARATH")]
with staged("--labs", 1) as mesh:
    for nth, (titles, cells) in enumerate(COLUMNS):
        cells = cells.replace("Rev", "Tat").replace("REV", "PHB") if CONTROL else cells
        (file := mesh.folder / f"{nth}.tsv").write_text(f"{HEAD}\tdecoy\t{titles}\n" + rows(nth, f"\t0\t{cells}") + rows(nth + 10, "\t0\tP02769"))
        done = mesh.run("deposit", file, "--lab", "lab-0000")
        print(cells, done.stdout, done.stderr)
    sys.exit([row["spectra"] for row in listed(mesh)] != [2, 2, 2])
