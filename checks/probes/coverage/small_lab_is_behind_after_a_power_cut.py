"""LIV-1: five seconds after a fault ends, its labs are covered again, unless a large index is rebuilt. A power cut everywhere takes the index of a small lab,
which was never synced. The lab begins to rebuild it only when the directory lets it in, and then gets a tenth of a core that something else wants too."""
import os, shutil, subprocess, sys, time
from pathlib import Path

from checks.harness.scene import crash, staged
from checks.harness.spectra import noise
from checks.harness.verdict import need, until

CORE = str(max(os.sched_getaffinity(0)))  # The lab's machine.

with staged("--labs", 1, "--lab-sizes", 150000, "--deposit-size", 15000, "--peaks", "prepared") as mesh:
    lab, batch = mesh.nodes("lab")[0], noise(20)
    lab["argv"] = ["taskset", "-c", CORE, *lab["argv"]]
    is_covered = lambda: (mesh.search(batch)[1] or {}).get("status") == "complete"
    until("the lab is covered", is_covered)

    def seconds_after_a_power_cut():
        for node in mesh.layout["nodes"]:
            mesh.kill(node)
        crash(mesh, lab)
        shutil.rmtree(Path(lab["data_dir"]) / "index")
        time.sleep(1)
        for node in mesh.layout["nodes"]:
            mesh.restart(node)
        began = time.monotonic()
        while not is_covered() and time.monotonic() < began + 60:
            time.sleep(0.1)
        return time.monotonic() - began

    print(f"on an idle core the lab is back after {(alone := seconds_after_a_power_cut()):.1f} s")
    need("the lab is back in time on an idle core", alone < 5)
    mesh.started.append(subprocess.Popen(["taskset", "-c", CORE, sys.executable, "-c", "import time\nend = time.time() + 70\nwhile time.time() < end: pass"]))
    print(f"beside one busy process it is back after {(beside := seconds_after_a_power_cut()):.1f} s")
sys.exit(beside > 5)
