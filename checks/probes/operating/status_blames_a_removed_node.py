"""OPS-1: `status` "exits with 2 if any is in trouble."

A lab of two nodes becomes one of one, as deposits.md says: `peers` is changed at the node that stays, and the other is then stopped.
With CONTROL=1 the other is stopped first."""
import os, re, time
from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import judge, need, until, within


def the_lab_is_well():
    with founded(OperatedMesh) as mesh:
        first, second = mesh.new_address(), mesh.new_address()
        mesh.join("hill", "hill", "--peer-listen", first, "--peer", second)
        mesh.join("hill", "hill-2", "--peer-listen", second, "--peer", first)
        mesh.deposit("hill", 1)
        need("all is well", within(20, lambda: mesh.run("status").returncode == 0))
        if os.environ.get("CONTROL"):
            mesh.stop("hill-2")
        mesh.stop("hill")
        time.sleep(3)
        if "hill-2" in mesh.running:
            mesh.stop("hill-2")
        config = mesh.folder / "hill/node.toml"
        config.write_text(re.sub(r"(?s)\npeers = \[.*?\]", "\npeers = []", config.read_text()))
        mesh.start("hill")
        until("the curator's word", lambda: mesh.at_lab("hill", "/v1/old-machines", method="DELETE")[0] in (200, 404))
        mesh.deposit("hill", 2)
        if not within(30, lambda: mesh.run("status").returncode == 0):
            return [line for line in mesh.run("status").stdout.splitlines() if "hill" in line]


judge(the_lab_is_well)
