"""P31. "`join` is safe to repeat", and "a node's name stands for one machine with one key".

A lab has invitations for two nodes, and first tries the further node's. It is told to use that "once the lab's first node has joined".
It joins with the first, and repeats the refused command. With `control` there is no early try, and that command is refused.
"""

import sys

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import need

with founded(OperatedMesh) as mesh:
    mesh.admin("invite", "hill", "--node", "hill-1", "--contact", "curator@hill.example")
    mesh.admin("invite", "hill", "--node", "hill-2", "--add-node")
    peers = ["--peer-listen", mesh.new_address(), "--peer", mesh.new_address()]
    if "control" not in sys.argv:
        need("the early try is refused", "once the lab's first node has joined" in mesh.try_to_join("hill-2", *peers, folder="lab").stderr)
    need("the first node joins", mesh.try_to_join("hill-1", *peers, folder="lab").returncode == 0)
    key = (mesh.folder / "lab/node.key").read_bytes()

    repeated = mesh.try_to_join("hill-2", *peers, folder="lab")
    copies = [file.name for file in (mesh.folder / "lab").iterdir() if file.is_file() and file.read_bytes() == key]
    print("the repeated join exits with", repeated.returncode, repeated.stdout, repeated.stderr, "\nfiles that hold the live key of hill-1:", copies)
    sys.exit("node.key" not in copies)
