"""api.md says that `up --dir` resumes a mesh that is there. But its nodes have no registrar and `up` never renews, although the authority's key
is in the same folder. So 365 days after it was first made, the mesh never starts again, even if it was resumed in its last 90 days."""
import subprocess, sys, tempfile, time
from pathlib import Path

from checks.harness.calendar_mesh import CalendarMesh
from checks.harness.launcher import comes_up, up_command
from checks.harness.scene import Scene
from checks.harness.spectra import entry
from checks.harness.verdict import unstaged

def resume(clocks, folder, day, work):
    clocks.set_clock("up", day)
    with open(clocks.folder / "up.log", "w") as log:
        up = subprocess.Popen(up_command(folder, ["--labs", 1]), env=clocks.environment("up"), stdout=log, stderr=log)
    try:
        if not comes_up(up, folder, 45, pause=0.2):
            print(f"day {day}: `up` {'still waits' if up.poll() is None else 'failed'}:", clocks.log("up")[-400:])
            return False
        time.sleep(0.5)
        print(f"day {day}: the mesh is up")
        return work(Scene(folder))
    finally:
        up.terminate()
        up.wait()

def is_found(mesh):
    return any(mesh.ask("PEPTIDEWWK")[0] or time.sleep(0.5) for _ in range(24))

with tempfile.TemporaryDirectory() as scratch:
    clocks, folder = CalendarMesh(Path(scratch)), Path(scratch) / "mesh"
    folder.mkdir()
    if not resume(clocks, folder, 0, lambda mesh: mesh.deposit(0, entry("PEPTIDEWWK")) == 201) or not resume(clocks, folder, 360, is_found):
        unstaged("the mesh does not work within its first year")
    sys.exit(not all(resume(clocks, folder, day, is_found) for day in (366, 1100)))  # The second finds every certificate expired.
