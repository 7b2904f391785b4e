"""searching.md: "A file is deposited once it has not changed". A library grows, and each version has a name of its own. The first is withdrawn
once the second, which has all its spectra, is live. The third brings nothing back, and must be deposited once it is approved. The control withdraws nothing.
A library that shares nothing must be deposited unasked."""
import sys, tempfile
from pathlib import Path

from checks.harness.scene import staged
from checks.harness.spectra import library, peptide_number
from checks.harness.users import answering, hits_of, listed, start_watch
from checks.harness.verdict import need, within

SCENES = dict(control=(0, 60, 80, 100), small=(1000, 60, 80, 100), large=(2000, 600, 800, 1000))
with staged("--labs", 1) as mesh, tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch:
    def write(scene, version):
        numbers = range(SCENES[scene][0], SCENES[scene][0] + SCENES[scene][version])
        Path(scratch, scene, f"{scene}_v{version}.mgf").write_text(library(numbers))
        return peptide_number(numbers[-1])
    versions = lambda number: [Path(scratch, scene, f"{scene}_v{number}.mgf") for scene in SCENES]
    for scene in SCENES:
        Path(scratch, scene).mkdir()
        start_watch(mesh, Path(scratch, scene), Path(scratch, "log"), "--settle", 1)
        write(scene, 1), write(scene, 2)
    need("all are deposited", answering(20, lambda: len(listed(mesh)) == 2 * len(SCENES), *versions(1), *versions(2)))
    for row in listed(mesh):
        if row["name"] in ("small_v1.mgf", "large_v1.mgf"):
            need("it is withdrawn", mesh.run("withdraw", row["deposit"], "--yes", "--lab", "lab-0000").returncode == 0)
    new = {scene: write(scene, 3) for scene in SCENES}
    answering(15, lambda: all(hits_of(mesh, it) for it in new.values()), *versions(3))
    found = {scene: bool(hits_of(mesh, peptide)) for scene, peptide in new.items()}
    Path(scratch, "small", "unrelated.mgf").write_text(library(range(5000, 5050)))
    found["unrelated"] = bool(within(15, lambda: hits_of(mesh, peptide_number(5000))))
    print(found)
need("control: without a withdrawal it is deposited", found["control"])
sys.exit(not all(found.values()))
