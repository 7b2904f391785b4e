"""directory.md, on restores: "removals from groups come back by themselves from any node that heard of them, so repeating those matters only if none did".
"Repeat `add-researchers` with the same file of tokens". OPS-6: it "is safe to repeat".

After the backup a sheet puts bo in a group, and bo is then removed from it. Only that group may search the lab. The directory is restored while both
gateways run, and the sheet is repeated. bo must get no hits. With `control` nothing is restored before the repetition."""
import csv
import json
import sys
import time

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import need, until, within

with founded(OperatedMesh) as mesh:
    mesh.join("hill")
    mesh.deposit("hill", 1)
    policy = {"everyone": "blocked", "groups": {"clinical": "standard"}, "based_on": mesh.at_lab("hill", "/v1/policy/version")[1]}
    need("the policy is saved", mesh.at_lab("hill", "/v1/policy", json.dumps(policy).encode(), "PATCH")[0] in (200, 202))
    mesh.back_up()
    (mesh.folder / "people.csv").write_text("name,groups\nbo,clinical\ncy,clinical\n")
    mesh.admin(*(sheet := ["add-researchers", "people.csv", "--tokens", "tokens.csv"]))
    token = next(csv.DictReader((mesh.folder / "tokens.csv").read_text().splitlines()))["token"]
    hits = lambda gateway=0: mesh.search([1], gateway, token)[2].get(1)
    until("bo gets hits", hits)
    mesh.admin("remove-from-group", "clinical", "bo")
    until("bo gets none", lambda: not hits(0) and not hits(1))
    time.sleep(3)
    if "control" not in sys.argv:
        mesh.restore_directory()
        until("the removal is given back", lambda: any("given back" in mesh.log(replica) for replica in mesh.replicas))
        time.sleep(3)
    done = mesh.run("admin", *sheet)
    found = within(12, hits)
    print(f"the sheet exits with {done.returncode}: {done.stdout}{done.stderr}{mesh.admin('groups')}\nbo's hits: {found}")
    sys.exit(bool(found))
