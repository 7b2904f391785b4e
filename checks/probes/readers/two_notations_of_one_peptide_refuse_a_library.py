"""FILE-1, FILE-6, and: sound files that 0.3.0 read rightly give the same entries.

A table has FullUniModPeptideName, and ModifiedSequence with masses on the first residue, as Skyline writes them. `(UniMod:1)M(UniMod:35)` beside
`M[+58.0]`, `(UniMod:1)K` beside `K[+42.0]`, or an N-terminal mTRAQ, are called two peptides, and the whole file is refused. The files are our own.
With `control`, both columns have the first notation."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import spectrum_of
from checks.harness.users import listed

CONTROL = "control" in sys.argv

CASES = [("MEEFK", 58.0055, "(UniMod:1)M(UniMod:35)EEFK", "M[+58.0]EEFK"), ("KEEFR", 42.0106, "(UniMod:1)KEEFR", "K[+42.0]EEFR"),
         ("AEEFR", 140.0950, "(UniMod:888)AEEFR", "A[+140.1]EEFR")]
HEAD = "PrecursorMz\tProductMz\tLibraryIntensity\tPrecursorCharge\tFullUniModPeptideName\tModifiedSequence\n"
with staged("--labs", 1) as mesh:
    for bare, shift, named, massed in CASES:
        it = spectrum_of(bare)
        lines = [f"{it['precursor_mz'] + shift / 2}\t{mz}\t5\t2\t{named}\t{named if CONTROL else massed}\n" for mz in it["mz"]]
        (file := mesh.folder / f"{bare}.tsv").write_text(HEAD + "".join(lines))
        print(mesh.run("deposit", file, "--lab", "lab-0000").stderr)
    sys.exit(len(listed(mesh)) != len(CASES))
