"""U92. REMOVE-5, a gap in Q9's fix. A gets number 2, every disk goes back, and B gets number 2. The command of 0.3.0
runs `withdraw DIGEST_OF_1 2 --yes`, meaning A.
B must stay. With `control` it names number 1 in place of the digest."""
import os
import shutil
import sys
import time

from checks.harness.curating import command
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import library
from checks.harness.users import listed
from checks.harness.verdict import need, until

with staged("--labs", 1) as mesh:
    nodes = mesh.nodes("directory") + mesh.nodes("lab") + mesh.nodes("gateway")
    until("the first is saved", lambda: mesh.deposit(0, library([9]).encode()) == 201)
    time.sleep(2)
    for node in nodes:
        shutil.copytree(node["data_dir"], mesh.folder / "backup" / node["name"])
    until("A is saved", lambda: mesh.deposit(0, library([1]).encode(), "A.mgf") == 201)
    stop(mesh, *nodes)
    for node in nodes:
        shutil.rmtree(node["data_dir"]), shutil.copytree(mesh.folder / "backup" / node["name"], node["data_dir"])
        start(mesh, node)
    until("B is saved", lambda: mesh.deposit(0, library([2]).encode(), "B.mgf") == 201)
    need("the number is in doubt", mesh.at_lab(0, "/v1/deposits/2", method="DELETE")[0] == 428)
    command(mesh, "withdraw", 1 if "control" in sys.argv else listed(mesh)[0]["digest"], 2, "--yes", binary=os.environ["SPECTRAMESH_OLD"])
    print("B is withdrawn:", is_lost := listed(mesh)[1]["withdrawn"])
sys.exit(bool(is_lost))
