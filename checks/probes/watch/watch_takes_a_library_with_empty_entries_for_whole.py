"""searching.md: `lab watch` never deposits a withdrawn run again. A live library has 40 of its spectra without a peptide, which were left out,
and 40 entries without peaks, which were deposited. A new library then brings those 40 spectra back. In the control the empty entries are 39."""
import sys, tempfile, time
from pathlib import Path

from checks.harness.scene import staged
from checks.harness.spectra import library, mgf, peptide_number, spectrum_of
from checks.harness.users import answering, held, hits_of, listed, start_watch
from checks.harness.verdict import need
from checks.probes.kits.watch_story import WRITERS


def without_peaks(number):
    peptide = peptide_number(number)
    return f"BEGIN IONS\nPEPMASS={spectrum_of(peptide)['precursor_mz']}\nCHARGE=2+\nSEQ={peptide}\nEND IONS\n"


SCENES = dict(control=(0, 39), balanced=(1000, 40))
with staged("--labs", 1) as mesh, tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch:
    for scene, (first, empty) in SCENES.items():
        (folder := Path(scratch, scene)).mkdir()
        run = [peptide_number(first + it) for it in range(100)]
        for ending in ("mzML", "tsv"):
            (folder / f"patient.{ending}").write_text(WRITERS[ending](run))
        entries = [library(range(first + 200, first + 260)), *map(mgf, run[:40]), *map(without_peaks, range(first + 300, first + 300 + empty))]
        (folder / "live.mgf").write_text("".join(entries))
        start_watch(mesh, folder, Path(scratch, "log"), "--settle", 1, "--skip-invalid")
    need("all are deposited", answering(20, lambda: len(listed(mesh)) == 4, *Path(scratch).glob("*/[pl]*")))
    for row in listed(mesh):
        if row["name"].startswith("patient"):
            need("it is withdrawn", mesh.run("withdraw", row["deposit"], "--yes", "--lab", "lab-0000").returncode == 0)
    found = lambda: {scene: bool(hits_of(mesh, peptide_number(first))) for scene, (first, _) in SCENES.items()}
    time.sleep(11)
    need("the withdrawn spectra are gone", not any(found().values()))
    for scene, (first, _) in SCENES.items():
        Path(scratch, scene, "new.mgf").write_text(library([*range(first, first + 40), *range(first + 400, first + 460)]))
    time.sleep(15)
    print(are_back := found())
    is_held = held(Path(scratch, "control")) == ["new.mgf"]
need("control: the new library is held", not are_back["control"] and is_held)
sys.exit(are_back["balanced"])
