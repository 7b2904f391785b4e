"""G18. SAVE-9: "Damaged index files never reach an answer, and are repaired." BRIEF-3: the top k is exact over the covered deposits.

After a restore, a run is sent again with another `--column`, and gets its number again. A later backup is then found, and restored. The lab's `index/`
is on a disk of its own, and stays. Hits must be those of the restored log. With `control` the index is deleted."""
import shutil
import sys
import time
from pathlib import Path

from checks.harness.curating import command
from checks.harness.folders import copy_folder
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import library, mgf, peptide_number, spectrum_of
from checks.harness.verdict import need, until
from checks.probes.kits.old_disks import forget_tips

BEST = [peptide_number(number) for number in range(1, 41)]

with staged("--labs", 1) as mesh:
    (run := mesh.folder / "run.mgf").write_text("".join(mgf(it, SCANS=scan) for scan, it in enumerate(BEST, 1)))
    (table := mesh.folder / "run.tsv").write_text("scan\tBest\tSecond\n" + "".join(f"{n}\t{it}\t{it[1] + it[0] + it[2:]}\n" for n, it in enumerate(BEST, 1)))
    nodes, data, index = mesh.layout["nodes"], mesh.folder / "data", Path(mesh.nodes("lab")[0]["data_dir"], "index")

    def while_stopped(back_up_as=None, restore=None):
        stop(mesh, *nodes)
        if not index.is_symlink():
            index.symlink_to(index.rename(mesh.folder / "index-disk"))
        if back_up_as:
            copy_folder(data, mesh.folder / back_up_as, symlinks=True)
        if restore:
            forget_tips(mesh)
            shutil.rmtree(data)
            copy_folder(mesh.folder / restore, data, symlinks=True)
        for file in index.iterdir() if restore == "later" and "control" in sys.argv else ():
            file.unlink()
        for node in nodes:
            start(mesh, node)

    def found():
        ask = lambda: mesh.search([spectrum_of(BEST[0])], min_score=0.99, deadline_ms=3000)
        answer = until("a complete answer", lambda: (reply := ask())[0] == 200 and reply[1]["status"] == "complete" and reply[1])
        return [(hit["deposit"], hit["peptide"]) for hit in answer["results"][0]["hits"]]

    def deposit(column):
        need("the run", command(mesh, "deposit", run, "--identifications", table, "--prefiltered", "--column", f"peptide={column}", "--retry-for", 30))
        time.sleep(5)
        return found()

    need("the first deposit", mesh.deposit(0, library([99]).encode()) == 201)
    while_stopped(back_up_as="earlier")
    right = deposit("Best")
    while_stopped(back_up_as="later", restore="earlier")
    need("the run is gone", not found())
    need("the readings differ", deposit("Second") != right)
    while_stopped(restore="later")
    time.sleep(11)
    print("the restored log has", right, "and a complete answer has", after := found())
sys.exit(after != right)
