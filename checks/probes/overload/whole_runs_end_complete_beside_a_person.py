"""The scene of whole_runs_shut_out_single_spectra.py with shorter runs, played to its end.
Every run must end complete, and so must 99% of the single spectra."""
import os
import subprocess
import time

from checks.harness.bulk_spectra import write_mgf
from checks.harness.random_load import Load, good_share, tally
from checks.harness.scene import staged
from checks.harness.users import await_complete, command
from checks.harness.verdict import judge


def twenty_runs_end_complete():
    with staged("--labs", 120, "--spectra-per-lab", 50000, "--researchers", 120, "--guarded") as mesh:
        for node in mesh.nodes("lab"):
            subprocess.run(["taskset", "-apc", str(max(os.sched_getaffinity(0))), str(node["pid"])], capture_output=True, check=False)
        run = write_mgf(mesh.folder / "run.mgf", 12_000, peaks=100, annotated=False)
        await_complete(mesh)
        load = Load(mesh, 20, spectra=1, researchers=range(20, 120), seconds=200)
        time.sleep(3)
        began = time.time()
        runs = [
            command(mesh, "search" if n % 2 else "identify", run, "-o", mesh.folder / (f"{n}.tsv" if n % 2 else f"out-{n}"), "--require-complete",
                    "--researcher", f"researcher-{n:04}", stdout=subprocess.DEVNULL)
            for n in range(20)
        ]
        statuses = [one.wait(timeout=180) for one in runs]
        beside = tally(load.stop(), began + 8)
        print(f"the runs ended after {time.time() - began:.0f} s with {statuses}\nsingle spectra from 8 s after they began: {beside}")
        if any(statuses):
            return "a run failed, or ended incomplete"
        return good_share(beside) < 0.99 and f"only {good_share(beside):.1%} of the single spectra got a complete answer"


judge(twenty_runs_end_complete)
