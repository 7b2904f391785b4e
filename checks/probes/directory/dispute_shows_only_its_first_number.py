"""JN61. An operator who must choose between two histories needs to see what each holds, since the choice cannot be changed.

Two histories each gave receipts from number 1 on. The lab's disk has one with three files, and the directory the other with one. What the operator is told
must show that the lab's is the longer: it names its last file, or counts its three. With `control` each history has one file."""
import re
import sys

from checks.harness.folders import copy_folder
from checks.harness.nodes import all_well, health
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import library
from checks.harness.verdict import until
from checks.probes.kits.old_disks import back_up, forget_tips, go_back

with staged("--labs", 1) as mesh:
    lab, *replicas = nodes = mesh.nodes("lab") + mesh.nodes("directory")

    def receipt(file):
        return until("a receipt", lambda: (reply := mesh.at_lab(0, "/v1/deposits?name=run.mgf", library([file]).encode()))[0] in (200, 201) and reply[1])

    def restart(meanwhile):
        stop(mesh, *nodes)
        meanwhile()
        for node in nodes:
            start(mesh, node)
        all_well(replicas)

    def swap(out, back):
        (disk := mesh.folder / lab["data_dir"]).rename(mesh.folder / out)
        copy_folder(mesh.folder / back, disk)

    def go_back_with_the_lab():
        swap("first", f"backup/{lab['name']}")
        go_back(mesh, replicas)
        forget_tips(mesh)

    all_well(nodes)
    restart(lambda: back_up(mesh, nodes))
    labs = [receipt(file) for file in ([1] if "control" in sys.argv else [1, 2, 3])]
    restart(go_back_with_the_lab)
    until("the lab takes a file", lambda: mesh.at_lab(0, "/v1/losses", method="DELETE") and mesh.deposit(0, library([4]).encode()) == 201)
    directorys = receipt(4)
    restart(lambda: swap("second", "first"))

    def told():
        done = mesh.run("lab", "deposits", "--lab", "lab-0000", "--retry-for", 1)
        words = "\n".join([done.stdout, done.stderr, health(lab)[1], mesh.run("status").stdout])
        return all(it["digest"][:12] in words for it in (labs[0], directorys)) and words

    print(words := until("the operator is asked to choose", told, 60))
sys.exit(labs[-1]["digest"][:12] not in words and not re.search(r"\b(3|three) (deposits|files|receipts)", words))
