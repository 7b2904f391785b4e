"""searching.md: `lab watch` deposits new files unattended.

The lab withdraws one library. Another, which shares no name, spectrum or peptide with it, then comes into the folder. It must be deposited unasked.
With `control` nothing is withdrawn."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import library
from checks.harness.users import held, start_watch
from checks.harness.verdict import need, until

with staged("--labs", 1) as mesh:
    (folder := mesh.folder / "finished").mkdir()
    (folder / "old.mgf").write_text(library(range(200)))
    start_watch(mesh, folder, log := mesh.folder / "watch.log", "--settle", 1)
    until("the first is deposited", lambda: "old.mgf: saved" in log.read_text())
    if "control" not in sys.argv:
        need("it is withdrawn", mesh.run("withdraw", 1, "--yes", "--lab", "lab-0000").returncode == 0)
    (folder / "new.mgf").write_text(library(range(200, 400)))
    until("the watcher decides", lambda: "new.mgf: saved" in log.read_text() or "new.mgf" in held(folder))
    print(said := log.read_text())
sys.exit("new.mgf: saved" not in said)
