"""GEN-3, CTX-2. deposits.md: back up `log/`, and "`ledger` and the node's keys with it". operating.md: "On a new machine, restore its folder with
the old keys before you join, since they open its contexts."

A lab of one node has that backup. It corrects a context, deposits another file, and loses its machine. It restores the backup, joins, and sends the file again.
With `control`, the backup also has `node.toml`, which no guide lists."""
import shutil
import sys

from checks.harness.folders import copy_folder
from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.spectra import library
from checks.harness.verdict import need, until, within

with founded(OperatedMesh) as mesh:
    def rows():
        status, listed = mesh.at_lab("hill", "/v1/deposits")
        return status == 200 and [(one["name"], one.get("context")) for one in listed["deposits"]]

    def send(number, query):
        until("a receipt", lambda: mesh.at_lab("hill", f"/v1/deposits?name={number}.mgf{query}", library([number]).encode())[0] in (200, 201))

    mesh.join("hill")
    send(1, "&country=Kenya")
    home, backup = mesh.folder / "hill", mesh.folder / "backup"
    copy_folder(home / "data/log", backup / "data/log")
    for name in ["node.key", "node.pem", "authority.pem", "data/ledger", *["node.toml"] * ("control" in sys.argv)]:
        shutil.copy(home / name, backup / name)
    at_lab = ["--url", f"http://{mesh.http['hill']}", "--token", mesh.curators["hill"]]
    need("a correction", mesh.run("lab", "context", 1, "--country", "Uganda", *at_lab).returncode == 0)
    send(2, "&country=Peru")
    print("before:", before := rows())

    mesh.stop("hill")
    shutil.rmtree(home)
    copy_folder(backup, home)
    mesh.invite("hill", replace=True)
    joined = mesh.try_to_join("hill")
    need("the machine joins", joined.returncode == 0)
    print(joined.stdout, joined.stderr, sorted(one.name for one in home.iterdir()))
    mesh.start("hill")
    print("the list that should name the lost file:", until("a list", rows))
    send(2, "&country=Peru")
    is_back = within(15, lambda: rows() == before)
    print("after:", rows(), mesh.health("hill"), mesh.run("status", "--lab", "hill").stdout)
    sys.exit(not is_back)
