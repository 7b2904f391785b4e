"""Only decoys are left out of a library. An mzSpecLib names its targets' proteins with `protein name` and no accession: `REV_ARATH` (J2's own example),
and UniProt's "Decoy TRAIL receptor without death domain". Both are dropped as decoys, with exit 0. With `control`, the names are plain ones."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import peak_lines, peptide_number, spectrum_of
from checks.harness.users import listed

NAMES = ["ALBU_HUMAN", *(["PHB_ARATH", "TRAIL receptor 3"] if "control" in sys.argv else ["REV_ARATH", "Decoy TRAIL receptor without death domain"])]
text = "<mzSpecLib>\n"
for nth, name in enumerate(NAMES, 1):
    it = spectrum_of(peptide := peptide_number(nth))
    text += f"<Spectrum={nth}>\nMS:1000744|selected ion m/z={it['precursor_mz']}\nMS:1003072|spectrum origin type=MS:1003073|observed spectrum\n"
    text += f"<Analyte=1>\nMS:1003270|proforma={peptide}/2\nMS:1000886|protein name={name}\n<Peaks>\n" + peak_lines(it).replace(" ", "\t") + "\n"
with staged("--labs", 1) as mesh:
    (file := mesh.folder / "a.mzspeclib.txt").write_text(text)
    done = mesh.run("deposit", file, "--lab", "lab-0000")
    print(done.returncode, done.stdout, done.stderr)
    sys.exit(done.returncode == 0 and listed(mesh)[0]["spectra"] != 3)
