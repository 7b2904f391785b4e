"""SAVE-11: "A node does not start on another lab's disk". guide/deposits.md allows `log/` to lie "wherever a link or a mount puts" it, and makes it the backup.

Two labs share a machine, each with `log/` on a disk of its own. After a reboot, dale's link leads to hill's disk. hill's spectra must not become dale's
deposits, which a researcher whom hill blocks can search, and which outlast hill's withdrawal. With `control`, the link is right."""
import sys

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import need, until, within

with founded(OperatedMesh) as mesh:
    def mount(lab, disk):
        (link := mesh.folder / lab / "data/log").unlink(missing_ok=True)
        link.symlink_to(mesh.folder / f"disk-of-{disk}")

    for lab, number in (("hill", 1), ("dale", 2)):
        mesh.join(lab, start=False)
        (mesh.folder / f"disk-of-{lab}").mkdir()
        (mesh.folder / lab / "data").mkdir()
        mount(lab, lab)
        mesh.start(lab)
        mesh.deposit(lab, number)
    until("hill blocks ada",
          lambda: mesh.run("policy", "block", "ada", "--url", f"http://{mesh.http['hill']}", "--token", mesh.curators["hill"]).returncode == 0)
    until("ada gets only dale's hits", lambda: mesh.search([1, 2])[2] == {1: [], 2: [("dale", 1)]})

    mesh.stop("hill", "dale")
    mount("dale", "dale" if "control" in sys.argv[1:] else "hill")
    mesh.start("dale")
    within(3, lambda: mesh.running["dale"].poll() is not None)
    mesh.stop("dale")  # The operator notices, and mends it.
    mount("dale", "dale")
    mesh.start("hill", "dale")
    rows = until("dale's list", lambda: (reply := mesh.at_lab("dale", "/v1/deposits"))[0] == 200 and reply[1]["deposits"])
    faults = [f"dale now has {[(row['deposit'], row['name']) for row in rows]}, and answers say {mesh.search([1, 2])[1]['missing']}"] * (len(rows) > 1)

    # The same by a backup: hill's copy of `log/` is restored into dale's by mistake.
    if faults:
        mesh.stop("dale")
        for file in (mesh.folder / "disk-of-hill").iterdir():
            (mesh.folder / "disk-of-dale" / file.name).write_bytes(file.read_bytes())
        mesh.start("dale")
        need("hill withdraws its deposit", within(10, lambda: mesh.at_lab("hill", "/v1/deposits/1", method="DELETE")[0] == 200))
        faults.append(f"with a copy of the file, hill's withdrawn spectrum gives the blocked ada {within(8, lambda: mesh.search([1])[2].get(1))}")
    print(*faults or ["holds"], sep="\n")
    sys.exit(bool(faults))
