"""api.md says that `up --dir` resumes a mesh that is there. But its nodes have no registrar and `up` never renews, although the authority's key
is in the same folder. So 365 days after it was first made, the mesh never starts again, even if it was resumed in its last 90 days."""
import json, subprocess, sys, tempfile, time
from pathlib import Path
sys.dont_write_bytecode = True
from checks.probes.kits.calendar_mesh import Mesh, unstaged
from checks.probes.kits.scene import BINARY, Scene, entry

def resume(clocks, folder, day, work):
    clocks.set_clock("up", day)
    (folder / "mesh.json").unlink(missing_ok=True)
    with open(clocks.folder / "up.log", "w") as log:
        up = subprocess.Popen([BINARY, "up", "--dir", folder, "--labs", "1"], env=clocks.environment("up"), stdout=log, stderr=log)
    try:
        end = time.monotonic() + 45
        while not (folder / "mesh.json").exists():
            if up.poll() is not None or time.monotonic() > end:
                print(f"day {day}: `up` {'still waits' if up.poll() is None else 'failed'}:", (clocks.folder / "up.log").read_text()[-400:])
                return False
            time.sleep(0.2)
        time.sleep(0.5)
        print(f"day {day}: the mesh is up")
        return work(Scene(folder))
    finally:
        up.terminate()
        up.wait()

def is_found(mesh):
    return any(mesh.ask("PEPTIDEWWK")[0] or time.sleep(0.5) for _ in range(24))

with tempfile.TemporaryDirectory() as scratch:
    clocks, folder = Mesh(Path(scratch)), Path(scratch) / "mesh"
    folder.mkdir()
    if not resume(clocks, folder, 0, lambda mesh: mesh.deposit(0, entry("PEPTIDEWWK")) == 201) or not resume(clocks, folder, 360, is_found):
        unstaged("the mesh does not work within its first year")
    sys.exit(not all(resume(clocks, folder, day, is_found) for day in (366, 1100)))  # The second finds every certificate expired.
