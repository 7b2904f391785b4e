"""context.md: "Depositing a file again gives it a context only if it has never had one. So an old script cannot undo a correction", and
"A correction takes effect within 10 s". CON-3: "Sending the file again undoes no correction."

`lab watch --keep-unidentified` runs with the context flags of a study, and deposits a run. The curator then corrects that deposit: it was
a synthetic standard, and its disease and country must not be shown. Later the run's table appears, and the same watcher replaces the deposit
by itself. The correction must still hold, and the labels must arrive. With `control`, the table comes before the correction."""
import sys
import time

from checks.harness.scene import staged
from checks.harness.spectra import peptide_number, spectrum_of
from checks.harness.users import listed, start_watch
from checks.harness.verdict import need, until
from checks.probes.kits.unidentified_runs import curate, write_run, write_table

with staged("--labs", 1) as mesh:
    (folder := mesh.folder / "runs").mkdir()
    live = lambda: [row for row in listed(mesh) if not row["retired"]]
    write_run(folder / "a.mgf", range(1, 41))
    start_watch(mesh, folder, log := mesh.folder / "watch.log", "--settle", 0, "--keep-unidentified",
                "--organism", "human", "--origin", "clinical", "--disease", "Ebola", "--country", "Kenya")
    until("the run is deposited", live)

    def add_table() -> None:
        write_table(folder / "a.tsv", range(1, 11))
        until("the run has its labels", lambda: [row["unidentified"] for row in live()] == [30], 60)

    def correct() -> None:
        done = curate(mesh, "lab", "context", live()[0]["deposit"], "--origin", "synthetic", "--disease", "", "--country", "")
        need("the correction is confirmed", done.returncode == 0)

    for step in (add_table, correct) if "control" in sys.argv else (correct, add_table):
        step()
        time.sleep(2)
    time.sleep(11)
    print(log.read_text().replace(f"{mesh.folder}/", ""))
    query = [spectrum_of(peptide_number(1))]
    (status, shown), (_, clinical) = mesh.search(query, context=True, deadline_ms=5000), mesh.search(query, where={"origin": ["clinical"]}, deadline_ms=5000)
    need("the labelled run is searched", status == 200 and shown["status"] == "complete" and shown["results"][0]["hits"])
    context = shown["deposits"]["lab-0000"][str(shown["results"][0]["hits"][0]["deposit"])]
    print("a researcher sees:", context)
    print("hits with origin=clinical:", len(clinical["results"][0]["hits"]))
sys.exit(context != {"organism": "human", "origin": "synthetic"})
