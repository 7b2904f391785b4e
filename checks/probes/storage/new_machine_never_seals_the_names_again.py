"""guide/withdrawal.md: "a node that has lost its disk still reads the names, and `spectramesh lab deposits` tells you which files to deposit again".
One machine of a lab of two is replaced, with a new key, and refills from its peer. Both list all names. Later both lose `log/`, and keep their keys.
The list must name the lost files. With `control`, both nodes have restarted once in between."""
import shutil
import signal
import sys
import time

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import need, until, within

with founded(OperatedMesh) as mesh:
    one, two = mesh.new_address(), mesh.new_address()

    def unnamed():
        rows = until("a list", lambda: (reply := mesh.at_lab("hill-2", "/v1/deposits"))[0] == 200 and reply[1]["deposits"])
        return sum(not row["name"] for row in rows)

    mesh.join("hill", "hill-1", "--peer-listen", one, "--peer", two)
    mesh.join("hill", "hill-2", "--peer-listen", two, "--peer", one)
    for number in range(40):
        mesh.deposit("hill-1", number)
    mesh.stop("hill-1", how=signal.SIGKILL)
    shutil.rmtree(mesh.folder / "hill-1")
    mesh.admin("revoke-certificate", "hill-1")
    mesh.join("hill", "hill-1", "--peer-listen", one, "--peer", two)
    mesh.until_healthy("hill-1", "hill-2")
    for node in ("hill-1", "hill-2") if "control" in sys.argv[1:] else ():
        mesh.restart(node)
        mesh.until_healthy(node)
    time.sleep(10)
    need("all names are listed", unnamed() == 0)

    mesh.stop("hill-1", "hill-2")
    for node in ("hill-1", "hill-2"):
        shutil.rmtree(mesh.folder / node / "data")
    mesh.start("hill-1", "hill-2")
    holds = within(6, lambda: unnamed() == 0)
    print("holds" if holds else f"{unnamed()} of 40 lost deposits have no name")
    sys.exit(not holds)
