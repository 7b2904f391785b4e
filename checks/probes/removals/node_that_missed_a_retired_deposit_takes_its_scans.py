"""TC5. `deposit` and `lab watch` ask about a file that "has a scan of retired deposit N" (copies.md, COPY-4).

One node of three is down while a library is deposited and the administrator retires it. The other two keep its file. The node comes back,
and is well. A `deposit` of ten of those scans that goes to this node must get the same question as at the others.

With `control`, no node is down."""
import subprocess
import sys
import time

from checks.harness.curating import command, searched
from checks.harness.launcher import run
from checks.harness.nodes import all_well
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import library
from checks.harness.verdict import need, until

with staged("--labs", 1, "--lab-replicas", 3) as mesh:
    first, _, third = mesh.nodes("lab")
    (file := mesh.folder / "library.mgf").write_text(library(range(1, 21)))
    (copy := mesh.folder / "copy.mgf").write_text(library(range(1, 11)))

    def deposit_at(node):
        done = run("deposit", copy, "--url", node["status_url"], "--token", mesh.layout["labs"][0]["token"], stdin=subprocess.DEVNULL)
        print(f"at {node['name']}, exit {done.returncode}: {(done.stdout + done.stderr).strip()}")
        return done

    if "control" not in sys.argv:
        stop(mesh, third)
    need("the deposit", command(mesh, "deposit", file))
    time.sleep(2)
    need("the retirement", mesh.run("admin", "retire", "lab-0000", 1, "--yes").returncode in (0, 3))
    until("its hits stop", lambda: searched(mesh) == [])
    if "control" not in sys.argv:
        start(mesh, third)
    all_well(mesh.nodes("lab"))
    time.sleep(12)
    need("the first node asks", "--revive 1" in deposit_at(first).stderr)
    deposit_at(third)
    print("the retired scans are found in the deposits", found := searched(mesh))
sys.exit(bool(found))
