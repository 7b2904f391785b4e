"""A blocked researcher gets no hit.

Under the release in SPECTRAMESH_OLD, a lab's only machine is replaced. All nodes are upgraded, and the new machine blocks a researcher. Then the old one
starts again. With `control` this release does the replacing."""
import os
import sys

from checks.harness.folders import copy_folder
from checks.harness.machine import BINARY
from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import need, until, within

need("SPECTRAMESH_OLD names the binary of 0.3.0", OLD := BINARY if "control" in sys.argv else os.environ.get("SPECTRAMESH_OLD"))
with founded(OperatedMesh, binary=OLD) as mesh:
    mesh.join("hill")
    mesh.deposit("hill", 1)
    mesh.stop("hill")
    mesh.invite("hill", replace="control" in sys.argv)
    need("the new machine joins", mesh.try_to_join("hill", folder="new").returncode == 0)
    copy_folder(mesh.folder / "hill/data/log", mesh.folder / "new/data/log")
    mesh.stop(*(others := list(mesh.running)))
    mesh.binary = BINARY
    mesh.start(*others, "new")
    until("the lab is searched", lambda: mesh.search([1])[2].get(1))
    until("the block", lambda: mesh.run("policy", "block", "ada", "--url", f"http://{mesh.http['new']}", "--token", mesh.curators["new"]).returncode == 0)
    mesh.start("hill")
    print("the blocked researcher gets", hits := within(20, lambda: mesh.search([1])[2].get(1), 0.1))
    sys.exit(bool(hits))
