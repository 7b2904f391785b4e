"""J2: in a library, `_rev` marks a decoy "only after one of UniProt's names". HIV's reference genomes have the GenBank accessions K03455 and M19921,
which are none of UniProt's. Of their genes gag and rev, rev is dropped as a decoy, with exit 0. With `control`, the second gene is tat."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import peak_lines, peptide_number, spectrum_of
from checks.harness.users import listed

GENE = "tat" if "control" in sys.argv else "rev"
text = ""
for nth, name in enumerate(["K03455_gag", f"K03455_{GENE}", "M19921_GAG", f"M19921_{GENE.upper()}"]):
    it = spectrum_of(peptide := peptide_number(nth))
    text += f"Name: {peptide}/2\nComment: Parent={it['precursor_mz']} Mods=0 Protein={name}\nNum peaks: 20\n{peak_lines(it)}\n"
with staged("--labs", 1) as mesh:
    (file := mesh.folder / "hiv.msp").write_text(text)
    done = mesh.run("deposit", file, "--lab", "lab-0000")
    print(done.returncode, done.stdout, done.stderr)
    sys.exit(done.returncode != 0 or listed(mesh)[0]["spectra"] != 4)
