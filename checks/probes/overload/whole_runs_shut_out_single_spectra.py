"""limits.md: a 503 means that "the other researchers are each using about as much as you". slow-labs.md: heavy researchers' batches are shed first.

Twenty researchers each search or identify one run with the default options, which fills the mesh: its 120 labs share one core. Beside them, 100 researchers
each send one spectrum every five seconds. Nine in ten of those must get a complete answer. With CONTROL=1 the same twenty runs use one token."""
import os
import subprocess
import time
from checks.harness.bulk_spectra import write_mgf
from checks.harness.machine import CONTROL
from checks.harness.random_load import Load, good_share, tally
from checks.harness.scene import staged
from checks.harness.users import await_complete, command
from checks.harness.verdict import judge, unstaged


def single_spectra_are_served_beside_runs():
    with staged("--labs", 120, "--spectra-per-lab", 50000, "--researchers", 120, "--guarded") as mesh:
        core = {max(os.sched_getaffinity(0))}
        for node in mesh.nodes("lab"):
            subprocess.run(["taskset", "-apc", str(*core), str(node["pid"])], capture_output=True)
        run = write_mgf(mesh.folder / "run.mgf", 50_000, peaks=100, annotated=False)
        await_complete(mesh)
        load = Load(mesh, 20, spectra=1, researchers=range(20, 120), seconds=60)
        time.sleep(3)
        began = time.time()
        runs = [command(mesh, *(("search", run, "-o", mesh.folder / f"{n}.tsv") if n % 2 else ("identify", run, "-o", mesh.folder / f"out-{n}")),
                        "--researcher", f"researcher-{0 if CONTROL else n:04}", stdout=subprocess.DEVNULL) for n in range(20)]
        time.sleep(30)
        outcomes = load.stop()
        before, beside = tally(outcomes, end=began), tally(outcomes, began + 8)
        print(f"before: {before}\nfrom 8 s after the runs began: {beside}")
        if good_share(before) < 0.9 or sum(one.poll() is None for one in runs) < 15:
            unstaged("the machine is too busy, or the runs ended early")
        if good_share(beside) < 0.9:
            return f"only {good_share(beside):.0%} of the single spectra got a complete answer"


judge(single_spectra_are_served_beside_runs)
