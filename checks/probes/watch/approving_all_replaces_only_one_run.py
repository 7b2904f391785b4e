"""unidentified.md: "Runs that were deposited without the flag are held, and `lab approve` replaces them with whole ones." lab-watch.md: "`--all` takes every
one".

Five runs were deposited with their matches alone. `lab watch --keep-unidentified` holds them all, and the curator approves them all. Nobody withdraws
anything, and the next `--once` must replace all five. With `control` there is only one run."""
import sys

from checks.harness.launcher import run
from checks.harness.scene import staged
from checks.harness.users import held, listed
from checks.harness.verdict import need
from checks.probes.kits.unidentified_runs import curate, write_run, write_table

RUNS = 1 if "control" in sys.argv else 5
with staged("--labs", 1) as mesh:
    (folder := mesh.folder / "runs").mkdir()
    for n in range(RUNS):
        write_run(folder / f"run{n}.mgf", range(100 * n + 1, 100 * n + 41)), write_table(folder / f"run{n}.tsv", range(100 * n + 1, 100 * n + 11))
    watch = lambda *flags: curate(mesh, "lab", "watch", folder, "--once", "--settle", 0, *flags)
    need("the matches are deposited", watch().returncode == 0)
    watch("--keep-unidentified")
    need("all are held", len(held(folder)) == RUNS)
    need("all are approved", run("lab", "approve", folder, "--all", "--yes").returncode == 0)
    watch("--keep-unidentified")
    live = [row["spectra"] for row in listed(mesh) if not row["retired"]]
    print(f"{live.count(40)} of {RUNS} runs are whole, and held again are {held(folder)}")
sys.exit(live != [40] * RUNS)
