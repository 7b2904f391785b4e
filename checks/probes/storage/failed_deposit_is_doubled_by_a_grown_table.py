"""U95. SAVE-3, between U41 and L32. While the directory is away a run's deposit fails, and says that it is safe to repeat. It is repeated with a grown table.
The run must be searched once. With `control` the directory is back before that."""
import sys
import time

from checks.harness.curating import deposit, searched
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import library
from checks.harness.users import listed
from checks.harness.verdict import need, until

with staged("--labs", 1) as mesh:
    def start_directory():
        for node in mesh.nodes("directory"):
            start(mesh, node)
        until("the first command succeeds when it is repeated", lambda: deposit(mesh, 30))
        until("the run has a number", lambda: len(listed(mesh)) > 1)

    until("the lab takes deposits", lambda: mesh.deposit(0, library([900]).encode()) == 201)
    stop(mesh, *mesh.nodes("directory"))
    need("the first try fails", not deposit(mesh, 30, "--retry-for", 0))
    "control" in sys.argv and start_directory()
    deposit(mesh, 31, "--retry-for", 0)
    "control" in sys.argv or start_directory()
    time.sleep(4)
    print("searched in", found := searched(mesh))
sys.exit(len(found) != 1)
