"""SAV-1: a deposit with a receipt is never lost. F312's page: "No deposit with a receipt is at risk."
An earlier release's reading gets a receipt from two nodes of three. The directory is restored from before that, one holder loses its disk,
and the other is down while today's command gets the same file. When that holder returns, it gives the deposit up. CONTROL=1 leaves the command out.
The lab waits for all its nodes, so the one that is down runs for a moment on an empty disk, as the guide says. The curator accepts the loss."""
import os, shutil, sys, time

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import need, until, within

ENTRY = "BEGIN IONS\nSEQ={}\nPEPMASS=270.655\nCHARGE=2+\n200.1 5.0\nEND IONS\n"

with founded(OperatedMesh) as mesh:
    nodes = holder, emptied, third = [f"hill-{n}" for n in range(3)]
    peers = {node: mesh.new_address() for node in nodes}
    for node in nodes:
        mesh.join("hill", node, "--peer-listen", peers[node], *[flag for other in nodes if other != node for flag in ("--peer", peers[other])])
    mesh.until_healthy(*nodes)
    mesh.back_up()
    mesh.stop(third)
    status, receipt = mesh.at_lab(holder, "/v1/deposits?name=library.mgf", ENTRY.format("PEPK[Crotonaldehyde]").encode())
    need("the old reading gets a receipt", status == 201)
    mesh.stop(holder, emptied)
    shutil.rmtree(mesh.folder / emptied / "data")
    mesh.restore_directory()
    (disk := mesh.folder / holder / "data").rename(mesh.folder / "kept")
    mesh.start(*nodes)

    def goes_on():
        mesh.at_lab(third, "/v1/losses", method="DELETE")
        return all(mesh.search([1], gateway)[1].get("covered") == {"hill": 0} for gateway in (0, 1))

    until("the lab is confirmed", lambda: mesh.at_lab(third, "/v1/deposits?confirmed=true")[0] == 200)
    time.sleep(3)
    until("the lab goes on without the deposit", goes_on)
    mesh.stop(holder)
    shutil.rmtree(disk)
    (mesh.folder / "kept").rename(disk)
    mesh.deposit(third, 1) if os.environ.get("CONTROL") else None
    if not os.environ.get("CONTROL"):
        (file := mesh.folder / "library.mgf").write_text(ENTRY.format("PEPK"))
        done = mesh.run("deposit", file, "--fixed-modification", "+70.0419@K", "--url", f"http://{mesh.http[third]}", "--token", mesh.curators[third])
        print(done.stdout, done.stderr)
        need("the command deposits the file", done.returncode == 0)
    (taken,) = mesh.at_lab(third, "/v1/deposits?confirmed=true")[1]["deposits"]
    need("the receipt's number is another file's", taken["deposit"] == receipt["deposit"] and taken["digest"] != receipt["digest"])
    mesh.start(holder)
    rows = lambda: [(row["deposit"], row["digest"]) for row in (mesh.at_lab(holder, "/v1/deposits?confirmed=true")[1] or {}).get("deposits", [])]
    until("the holder has caught up", rows)
    # The curator is asked, since the command's file has the same scan.
    adopts = lambda: mesh.at_lab(holder, "/v1/adoptions?accept_loss=true&beside=1", b"")[0] == 200
    is_kept = within(30, adopts) and within(30, lambda: receipt["digest"] in dict(rows()).values())
    print("the receipt:", (receipt["deposit"], receipt["digest"]), "the list:", rows())
    print(*[line for line in (mesh.folder / f"{holder}.log").read_text().splitlines() if "superseded" in line])
sys.exit(not is_kept)
