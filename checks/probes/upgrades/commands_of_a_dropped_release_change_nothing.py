"""upgrading.md: the commands of 0.3.0 and earlier change nothing at a lab, and say what to do. They can only restore a lost deposit.

The command in SPECTRAMESH_OLD deposits a run at a lab of its own release. The mesh is stopped and upgraded, and the lab loses its disk. The old command must
restore that run. It must then neither deposit, replace, correct nor withdraw, nor bring the run back once it is withdrawn."""
import os
import shutil
import sys

from checks.harness.curating import command, deposit, searched
from checks.harness.launcher import run
from checks.harness.scene import staged, upgrade_stopped
from checks.harness.spectra import library
from checks.harness.users import listed
from checks.harness.verdict import need, until

OLD = os.environ["SPECTRAMESH_OLD"]


def is_refused(*words):
    before = listed(mesh)
    done = run(*words, "--mesh", mesh.folder, "--lab", "lab-0000", binary=OLD)
    print(*words, "exits with", done.returncode, done.stderr)
    return done.returncode != 0 and "install the newest `spectramesh`" in done.stderr and listed(mesh) == before


with staged("--labs", 1, binary=OLD) as mesh:
    need("the old release saves the run", deposit(mesh, 30, binary=OLD))
    upgrade_stopped(mesh, lambda: shutil.rmtree(mesh.nodes("lab")[0]["data_dir"]))
    until("the lab misses it", lambda: any("restore" in row for row in listed(mesh)))
    holds = [deposit(mesh, 30, binary=OLD), deposit(mesh, 30, binary=OLD), searched(mesh) == [1]]
    until("a second deposit", lambda: mesh.deposit(0, library([99]).encode()) == 201)
    (other := mesh.folder / "other.mgf").write_text(library([98]))
    digest = listed(mesh)[0]["digest"]
    holds += [is_refused("deposit", other), is_refused("withdraw", 2, "--yes"), is_refused("withdraw", digest, 2, "--yes"),
              is_refused("lab", "context", 1, "--tissue", "serum"), not deposit(mesh, 31, "--replace", binary=OLD)]
    need("today's command withdraws the run", command(mesh, "withdraw", digest, "--yes"))
    holds += [not deposit(mesh, 31, binary=OLD), len(listed(mesh)) == 2]
    print(holds)
sys.exit(not all(holds))
