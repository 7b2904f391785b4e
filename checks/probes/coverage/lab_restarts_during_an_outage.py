"""JN31. Searches go on without the directory, and a node that restarts on its own disk should cost only time.

All replicas are killed. The lab is then killed too, and starts again on its own disk. It should be covered, as it was a moment before.
With `control` it keeps running."""
import sys
import time

from checks.harness.scene import staged, start, stop
from checks.harness.spectra import entry
from checks.harness.verdict import until, within

with staged("--labs", 1) as mesh:
    [lab], is_found = mesh.nodes("lab"), lambda: mesh.ask("AEFVEVTK", deadline_ms=5000)[0]
    until("a receipt", lambda: mesh.deposit(0, entry("AEFVEVTK")) == 201)
    until("the deposit is searched", is_found)
    time.sleep(3)
    stop(mesh, *mesh.nodes("directory"))
    time.sleep(10)
    until("the lab is searched without the directory", is_found)
    if "control" not in sys.argv:
        stop(mesh, lab)
        start(mesh, lab)
    print("a search finds", found := within(20, is_found), mesh.ask("AEFVEVTK")[1])
sys.exit(not found)
