"""A removal that exits with 0 outlasts a restore. Nodes of several roles may bear one name (guide/operating.md).

A third gateway has the name of a leaf. It saves a removal while that leaf is down. After a restore, the leaf's word counts in its place.
With `control`, the gateway has a name of its own, and the removal must exit with 3 or last."""
import sys
import time

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import within

DOWN, UP = ["regional-0", "regional-1", "leaf-1"], ["gateway-0", "gateway-1", "third", "leaf-0"]

with founded(OperatedMesh) as mesh:
    name = "third" if "control" in sys.argv else "leaf-1"
    mesh.configure("third", "gateway", certified_as=name, http_listen=mesh.new_address(), aggregators=[mesh.at(7200), mesh.at(7201)])
    mesh.start("third")
    for _ in range(3):
        time.sleep(4)
        print("an idle keeper's file has", sum(file.stat().st_size for file in mesh.folder.glob("leaf-0/data/revocations")), "bytes")
    mesh.back_up()
    mesh.stop(*DOWN)
    code = mesh.run("admin", "revoke-researcher", "ada").returncode
    mesh.stop(*UP)
    mesh.restore_directory()
    mesh.start(*DOWN)
    listed = within(10, lambda: mesh.run("admin", "researchers").stdout)
    print(f"the removal exited with {code}, and the restored directory lists: {listed}")
    sys.exit(code == 0 and "ada" in listed)
