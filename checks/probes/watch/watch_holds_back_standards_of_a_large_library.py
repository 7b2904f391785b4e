"""searching.md: "A file is deposited once it has not changed". A withdrawn library shares 11 reference spectra with a live one, which has
many spectra. A new library with those 11 brings nothing back, and must be deposited once it is approved. In the control the live one is small.
A library that shares nothing must be deposited unasked."""
import sys, tempfile
from pathlib import Path

from checks.harness.scene import staged
from checks.harness.spectra import library, peptide_number
from checks.harness.users import answering, hits_of, listed, start_watch
from checks.harness.verdict import need, within

SIZES = dict(control=90, medium=200, large=1000)
with staged("--labs", 1) as mesh, tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch:
    def write(scene, name, first, count):
        numbers = [10_000 * SIZES[scene] + it for it in (*range(11), *range(first, first + count))]
        Path(scratch, scene, f"{name}_{scene}.mgf").write_text(library(numbers))
        return peptide_number(numbers[-1])
    for scene, size in SIZES.items():
        Path(scratch, scene).mkdir()
        start_watch(mesh, Path(scratch, scene), Path(scratch, "log"), "--settle", 1)
        write(scene, "patient", 100, 50), write(scene, "yeast", 1000, size)
    need("all are deposited", answering(20, lambda: len(listed(mesh)) == 2 * len(SIZES), *Path(scratch).glob("*/*.mgf")))
    for row in listed(mesh):
        if row["name"].startswith("patient"):
            need("it is withdrawn", mesh.run("withdraw", row["deposit"], "--yes", "--lab", "lab-0000").returncode == 0)
    new = {scene: write(scene, "mouse", 400, 90) for scene in SIZES}
    answering(15, lambda: all(hits_of(mesh, it) for it in new.values()), *(Path(scratch, it, f"mouse_{it}.mgf") for it in SIZES))
    found = {scene: bool(hits_of(mesh, peptide)) for scene, peptide in new.items()}
    Path(scratch, "medium", "unrelated.mgf").write_text(library(range(5000, 5050)))
    found["unrelated"] = bool(within(15, lambda: hits_of(mesh, peptide_number(5000))))
    print(found)
need("control: beside a small live library it is deposited", found["control"])
sys.exit(not all(found.values()))
