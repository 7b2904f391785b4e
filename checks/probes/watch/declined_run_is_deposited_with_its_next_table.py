"""lab-watch.md: `lab approve --decline` means "leave this one, and do not ask again". `lab watch` never revives a withdrawn deposit unasked.

A lab has no hashes of a withdrawn run, as after an upgrade from 0.4.0, so the watcher holds every file. The curator declines a copy of that run, and approves
another with --waive. Later the engine writes the table of all runs anew, with one more run in it. The declined run must stay out.
With `control`, the further run gets a table of its own."""
import shutil
import sys
import time

from checks.harness.launcher import run
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import peptide_number
from checks.harness.users import await_count, held, hits_of
from checks.harness.verdict import need, until
from checks.probes.kits.unidentified_runs import curate, write_run, write_table

RUNS = {"patient7": range(1, 41), "sample8": range(101, 141), "sample9": range(201, 241)}
with staged("--labs", 1) as mesh:
    (archive := mesh.folder / "archive").mkdir()
    watch = lambda: curate(mesh, "lab", "watch", archive, "--once", "--settle", 0)

    def search(table: str, *names: str) -> None:
        rows = "".join(f"{name}.mgf\t{scan}\t{peptide_number(scan)}\t2\t0\n" for name in names for scan in RUNS[name])
        (archive / table).write_text("filename\tscan\tpeptide\tcharge\tq\n" + rows)

    (export := mesh.folder / "export.mgf").write_text("COM=Another export\n" + write_run(archive / "patient7.mgf", RUNS["patient7"]).read_text())
    need("the run is deposited", curate(mesh, "deposit", export, "--identifications", write_table(mesh.folder / "first.tsv", range(1, 31))).returncode == 0)
    need("it is withdrawn", curate(mesh, "withdraw", 1, "--yes").returncode == 0)
    time.sleep(12)
    stop(mesh, node := mesh.nodes("lab")[0])
    for hashes in list(mesh.folder.rglob("*withdrawn-hashes")):
        shutil.rmtree(hashes)
    start(mesh, node)
    await_count(mesh, "lab-0000", 1)

    write_run(archive / "sample8.mgf", RUNS["sample8"])
    search("results.tsv", "patient7", "sample8")
    watch()
    need("both runs are held", held(archive) == ["patient7.mgf", "sample8.mgf"])
    need("one is declined", run("lab", "approve", archive, "patient7.mgf", "--decline").returncode == 0)
    need("the other is approved", run("lab", "approve", archive, "sample8.mgf", "--waive").returncode == 0)
    watch()
    until("the approved run is searched", lambda: hits_of(mesh, peptide_number(101)))
    need("the declined one is not", not hits_of(mesh, peptide_number(1)))

    write_run(archive / "sample9.mgf", RUNS["sample9"])
    search(*(("sample9.tsv", "sample9") if "control" in sys.argv else ("results.tsv", *RUNS)))
    watch()
    until("the further run is searched", lambda: hits_of(mesh, peptide_number(201)))
    time.sleep(2)
    print("the withdrawn and declined run has hits in the deposits", found := [hit["deposit"] for hit in hits_of(mesh, peptide_number(1))])
sys.exit(bool(found))
