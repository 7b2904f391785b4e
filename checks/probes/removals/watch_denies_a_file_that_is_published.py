"""L30. WATCH-1: `lab watch` "names every file that it leaves, with the reason".
searching.md: "Once the lab has all its bytes, only a withdrawal takes it back."

The lab's disk stalls for 5 s while it saves the watcher's upload. The curator deletes the file, and is told that it "is not sent any further".
The file must not be published, or the watcher must give its receipt or speak of a withdrawal. With `control` the file stays."""
import sys
import time

from checks.harness.faults import with_disk_that_can_hang
from checks.harness.scene import staged
from checks.harness.spectra import library, peptide_number
from checks.harness.users import hits_of, listed, start_watch
from checks.harness.verdict import need, until, within

with staged("--labs", 1) as mesh:
    hang = with_disk_that_can_hang(mesh, mesh.nodes("lab")[0])
    (folder := mesh.folder / "finished").mkdir()
    (folder / "first.mgf").write_text(library([900]))
    start_watch(mesh, folder, log := mesh.folder / "watch.log", "--settle", 1)
    until("the watcher deposits", lambda: "saved at" in log.read_text())
    hang.touch()
    (file := folder / "mistake.mgf").write_text(library(range(20)))
    time.sleep(4)
    need("there is no receipt yet", "mistake.mgf: saved" not in (told := log.read_text()))
    "control" in sys.argv or file.unlink()
    time.sleep(1)
    hang.unlink()
    hits = within(15, lambda: hits_of(mesh, peptide_number(5)))
    is_said = hits and within(35, lambda: any(word in log.read_text()[len(told):] for word in ("saved at", "withdraw")))
    print(log.read_text().replace(f"{mesh.folder}/", ""), "listed:", [row["name"] for row in listed(mesh)], "hits:", len(hits))
sys.exit(bool(hits and not is_said))
