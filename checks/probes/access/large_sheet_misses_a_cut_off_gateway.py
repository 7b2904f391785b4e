"""K32: a removal reaches a cut-off gateway if the directory or the administrator has any path to it.

One gateway is cut off from the replicas alone. A sheet replaces 2,000 tokens. With `control`, it replaces 100."""
import csv
import json
import sys
import time

from checks.harness.client import call
from checks.harness.faults import cut_off
from checks.harness.scene import staged
from checks.harness.spectra import queries
from checks.harness.users import fill
from checks.harness.verdict import need, until

COUNT, BODY = 100 if "control" in sys.argv else 2000, json.dumps({"spectra": queries(1)}).encode()

with staged("--labs", 1, "--network-faults") as mesh:
    fill(mesh)
    (sheet := mesh.folder / "sheet.csv").write_text("name\n" + "".join(f"person-{nth:04}\n" for nth in range(COUNT)))
    need("they are added", mesh.run("admin", "add-researchers", sheet, "--tokens", mesh.folder / "old.csv").returncode == 0)
    tokens = [row["token"] for row in csv.DictReader((mesh.folder / "old.csv").read_text().splitlines())][::COUNT // 50]
    working = lambda: sum(call(mesh.layout["gateways"][0] + "/v1/search", token, BODY)[0] == 200 for token in tokens)
    until("the tokens work", lambda: working() == 50)
    cut_off(mesh, mesh.nodes("gateway")[:1], mesh.nodes("directory"))
    time.sleep(3)
    need("they are replaced", mesh.run("admin", "add-researchers", sheet, "--tokens", mesh.folder / "new.csv", "--replace").returncode in (0, 3))
    time.sleep(11)
    print(left := working(), "of 50 replaced tokens still get answers")
    sys.exit(bool(left))
