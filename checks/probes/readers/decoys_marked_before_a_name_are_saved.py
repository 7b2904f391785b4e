"""FILE-5: "Decoys are never deposited, and are counted." A library marks each decoy by a prefix before its target's `ProteinName`.
Since the fix of J17 they are saved as targets, with no warning. With `control`, the prefix is `DECOY_`."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import peptide_number, spectrum_of
from checks.harness.users import listed
from checks.harness.verdict import until

PAIRS = [("Reverse_", "Serum albumin"), ("Reverse_", "Vimentin"), ("REV_", "Heat shock protein beta-1"), ("Decoy ", "Insulin receptor")]
names = [name for mark, target in PAIRS for name in (target, ("DECOY_" if "control" in sys.argv else mark) + target)]
text = "PrecursorMz\tPrecursorCharge\tModifiedPeptide\tProteinName\tProductMz\tLibraryIntensity\n"
for nth, name in enumerate(names):
    it = spectrum_of(peptide := peptide_number(nth))
    text += "".join(f"{it['precursor_mz']}\t2\t{peptide}\t{name}\t{mz}\t{height}\n" for mz, height in zip(it["mz"], it["intensity"]))
with staged("--labs", 1) as mesh:
    (file := mesh.folder / "library.tsv").write_text(text)
    done = mesh.run("deposit", file, "--lab", "lab-0000")
    print(done.returncode, done.stdout, done.stderr)
    sys.exit(done.returncode == 0 and until("it is listed", lambda: listed(mesh))[0]["spectra"] != len(PAIRS))
