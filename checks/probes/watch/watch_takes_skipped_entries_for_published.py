"""searching.md: `lab watch` never deposits a withdrawn run again, and leaves every run with "the same peaks". A live library has 40 of its spectra without
a peptide, so `--skip-invalid` left them out. A new library has those 40 with peptides, and must not bring them back. In the control the live one lacks them."""
import sys, tempfile, time
from pathlib import Path

from checks.harness.scene import staged
from checks.harness.spectra import library, mgf, peptide_number
from checks.harness.users import answering, held, hits_of, listed, start_watch
from checks.harness.verdict import need
from checks.probes.kits.watch_story import WRITERS

SCENES = dict(control=0, skipped=1000)
with staged("--labs", 1) as mesh, tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch:
    for scene, first in SCENES.items():
        (folder := Path(scratch, scene)).mkdir()
        run = [peptide_number(first + it) for it in range(100)]
        for ending in ("mzML", "tsv"):
            (folder / f"patient.{ending}").write_text(WRITERS[ending](run))
        (folder / "live.mgf").write_text(library(range(first + 200, first + 260)) + "".join(map(mgf, run[:40] if first else [])))
        start_watch(mesh, folder, Path(scratch, "log"), "--settle", 1, "--skip-invalid")
    need("all are deposited", answering(20, lambda: len(listed(mesh)) == 4, *Path(scratch).glob("*/[pl]*")))
    for row in listed(mesh):
        if row["name"].startswith("patient"):
            need("it is withdrawn", mesh.run("withdraw", row["deposit"], "--yes", "--lab", "lab-0000").returncode == 0)
    found = lambda: {scene: bool(hits_of(mesh, peptide_number(first))) for scene, first in SCENES.items()}
    time.sleep(11)
    need("the withdrawn spectra are gone", not any(found().values()))
    for scene, first in SCENES.items():
        Path(scratch, scene, "new.mgf").write_text(library([*range(first, first + 40), *range(first + 400, first + 460)]))
    time.sleep(15)
    print(are_back := found())
    is_held = held(Path(scratch, "control")) == ["new.mgf"]
need("control: the new library is held", not are_back["control"] and is_held)
sys.exit(are_back["skipped"])
