"""slow-labs.md says that a slow lab "searches as many batches as it can". A lab on a link of 1 Mbit/s serves all of one `identify` within its deadline.
But once another researcher sends it two small batches a second, it is shed from most of that run, although it could serve both. The control runs alone."""
import sys, tempfile, time
from pathlib import Path

from checks.harness.faults import set_faults, slow_links
from checks.harness.scene import staged
from checks.harness.spectra import candidates, queries
from checks.harness.streams import Stream, tally
from checks.harness.users import fill
from checks.harness.verdict import unstaged

with staged("--labs", 4, "--network-faults", "--set", "lab.daily_budget=1000000000") as mesh, tempfile.TemporaryDirectory() as folder:
    fill(mesh)
    (run := Path(folder, "run.mgf")).write_bytes(candidates(3000, 7))
    set_faults(mesh, slow_links(["lab-0000"], 1))

    def lacks_the_lab(name):
        done = mesh.run("identify", run, "-o", Path(folder, name))
        lines = [line for line in (done.stdout + done.stderr).splitlines() if "lab-0000" in line and "overloaded" in line]
        print(f"{name}:", lines or "complete")
        return bool(lines)

    if lacks_the_lab("alone"):
        unstaged("the lab could not serve the run alone")
    other = Stream(mesh, [1], {"spectra": queries(2, 1)}, rate=2, connections=4)
    time.sleep(2)
    is_shed = lacks_the_lab("in-company")
    other.stop()
    print("the other researcher:", tally(other.outcomes))
sys.exit(is_shed)
