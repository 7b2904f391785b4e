"""TH5. copies.md: the hash of scan, time and precursor counts only for "withdrawn and retired deposits", and of the m/z alone "only `lab watch` is asked, since
libraries with computed m/z share it". The lab obeys `--replace=N` "only if the file has a scan of N".

Two predicted libraries have the same 200 peptides for two kinds of fragmentation. They have computed m/z, predicted retention times, counted SCANS, and
unrelated heights. `deposit` must take the second. With `control`, they have no retention times."""
import random
import sys

from checks.harness.curating import command
from checks.harness.scene import staged
from checks.harness.spectra import peptide_number, spectrum_of
from checks.harness.users import listed
from checks.harness.verdict import need


def predicted(model):
    chance, text = random.Random(model), ""
    for scan in range(1, 201):
        spectrum = spectrum_of(peptide := peptide_number(scan))
        time = "" if "control" in sys.argv else f"RTINSECONDS={random.Random(peptide).uniform(60, 3600)}\n"
        peaks = "".join(f"{mz} {chance.uniform(1, 1e4)}\n" for mz in spectrum["mz"])
        text += f"BEGIN IONS\nSEQ={peptide}\nSCANS={scan}\n{time}PEPMASS={spectrum['precursor_mz']}\nCHARGE=2+\n{peaks}END IONS\n"
    (file := mesh.folder / f"{model}.mgf").write_text(text)
    return file


with staged("--labs", 1) as mesh:
    need("the first library", command(mesh, "deposit", predicted("hcd"), "--origin", "predicted"))
    if not (is_taken := command(mesh, "deposit", predicted("cid"), "--origin", "predicted")):
        command(mesh, "deposit", predicted("cid"), "--replace=1")
    print("withdrawn:", [row["deposit"] for row in listed(mesh) if row.get("withdrawn")])
sys.exit(not is_taken)
