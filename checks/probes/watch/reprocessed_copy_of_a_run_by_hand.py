""""A changed, renamed or converted copy of a deposit is held, even if it was deposited by hand or from another folder."

A run of 200 peptides is deposited by hand. A renamed copy comes to a watched folder. It has the same scans, precursors and m/z, all but the last of the
peptides, and heights that differ by up to a tenth. It must be held, and a run of other peptides must pass. With `control` the heights are the same."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import peptide_number
from checks.harness.users import held, listed, start_watch
from checks.harness.verdict import need, unstaged, within
from checks.probes.kits.watch_story import WRITERS, with_other_heights

sys.excepthook = lambda *error: unstaged(repr(error[1]))
with staged("--labs", 1) as mesh:
    def write(stem, first, change=str, rows=200):
        peptides = [peptide_number(first + it) for it in range(200)]
        stem.with_suffix(".mgf").write_text(change(WRITERS["mgf"](peptides))), stem.with_suffix(".tsv").write_text(WRITERS["tsv"](peptides[:rows]))

    write(mesh.folder / "run", 0)
    need("it is deposited", mesh.run("deposit", mesh.folder / "run.mgf", "--identifications", mesh.folder / "run.tsv", "--lab", "lab-0000").returncode == 0)
    (folder := mesh.folder / "watched").mkdir()
    write(folder / "copy", 0, str if "control" in sys.argv else with_other_heights, 199), write(folder / "other", 1000)
    start_watch(mesh, folder, mesh.folder / "watch.log", "--settle", 1)
    need("the watcher has decided", within(60, lambda: len(held(folder)) + len(listed(mesh)) == 3))
    print("deposits:", names := sorted(row["name"] for row in listed(mesh)), "held:", held(folder))
sys.exit(names != ["other.mgf", "run.mgf"])
