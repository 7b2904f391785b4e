"""lab-watch.md: "If the list says that approving a file WITHDRAWS a deposit, the file takes its place."

A watched run has got its labels, and its table is then corrected. The watcher must not speak of a withdrawal that nobody made, and an approval must leave
the run once, with the new labels. With `control`, the table stays as it is."""
import sys

from checks.harness.launcher import run
from checks.harness.scene import staged
from checks.harness.users import held, listed
from checks.harness.verdict import need
from checks.probes.kits.unidentified_runs import curate, write_run, write_table

CONTROL = "control" in sys.argv
with staged("--labs", 1) as mesh:
    (folder := mesh.folder / "runs").mkdir()
    once = lambda: curate(mesh, "lab", "watch", folder, "--once", "--settle", 0, "--keep-unidentified").returncode
    write_run(folder / "run7.mgf", range(1, 41))
    need("the run is deposited", once() == 0)
    write_table(folder / "run7.tsv", range(1, 11))
    need("it gets its labels", once() == 0)
    write_table(folder / "run7.tsv", range(1, 11) if CONTROL else range(5, 21))
    need("only a corrected table is held", once() == (not CONTROL) and bool(held(folder)) != CONTROL)
    print(shown := run("lab", "approve", folder, "--all", "--yes").stdout)
    need("the watcher goes on", once() == 0)
    print("the live deposits have so many spectra without a label:", live := [row["unidentified"] for row in listed(mesh) if not row["retired"]])
sys.exit("WITHDRAWN" in shown or live != [30 if CONTROL else 24])
