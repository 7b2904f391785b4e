"""G16. WATCH-1: `lab watch` deposits a file that "is unchanged for 30 s", and "keeps trying while the lab is down".

While the lab is down, a curator puts a file into the folder by mistake, and deletes it again. No byte of it has been sent.
It must not be published when the lab is back. With `control` it is deleted before it has settled."""
import sys
import time

from checks.harness.nodes import until_healthy
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import library, peptide_number
from checks.harness.users import hits_of, start_watch
from checks.harness.verdict import until, within

with staged("--labs", 1) as mesh:
    (folder := mesh.folder / "finished").mkdir()
    start_watch(mesh, folder, log := mesh.folder / "watch.log", "--settle", 2)
    until("the watcher runs", lambda: "Watching" in log.read_text())
    stop(mesh, node := mesh.nodes("lab")[0])
    (file := folder / "mistake.mgf").write_text(library(range(20)))
    time.sleep(0.5 if "control" in sys.argv else 10)
    file.unlink()
    time.sleep(8)
    start(mesh, node)
    until_healthy(node)
    print("the deleted file has", len(hits := within(20, lambda: hits_of(mesh, peptide_number(5)))), "hits")
sys.exit(bool(hits))
