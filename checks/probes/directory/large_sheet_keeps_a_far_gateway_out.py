"""guide/operating.md: `add-researchers` "adds everybody, up to 5,000". guide/tree.md: a new node is added by starting it, and
"every node learns [the tree] within 4 s".

A sheet of 5,000 people is added. A gateway is then started, with the file that `admin found` writes, on a steady line of 10 Mbit/s to each replica. It must
come to cover the lab, and `status` must be content. With `control`, the sheet has 50 people."""
import sys

from checks.harness.client import text_at
from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.relays import SharedLink
from checks.harness.verdict import until, within

with founded(OperatedMesh) as mesh:
    mesh.join("hill")
    mesh.deposit("hill", 1)
    rows = [f"firstname.lastname{n}@institute.example.org,consortium;clinical;site-{n % 40}\n" for n in range(50 if "control" in sys.argv[1:] else 5000)]
    (mesh.folder / "people.csv").write_text("email,groups\n" + "".join(rows))
    mesh.admin("add-researchers", "people.csv", "--tokens", "tokens.csv", "--expires", 365)
    until("all is well", lambda: mesh.run("status").returncode == 0)

    lines = [SharedLink(address, bytes_per_s=1_250_000) for address in mesh.directory]
    mesh.directory = [line.address for line in lines]
    mesh.configure("gateway-2", "gateway", http_listen=mesh.at(7402))
    mesh.start("gateway-2")
    holds = within(120, lambda: mesh.search([1], 2)[::2] == ("complete", {1: [("hill", 1)]}) and mesh.run("status").returncode == 0, 1)
    if not holds:
        print("after 120 s:", mesh.search([1], 2), text_at(f"http://{mesh.http['gateway-2']}/healthz", 3))
        print(*[line for line in mesh.run("status").stdout.splitlines() if "gateway-2" in line], sep="\n")
    print(f"{'holds' if holds else 'fails'}; the lines have carried {sum(line.carried for line in lines) >> 20} MB")
    sys.exit(not holds)
