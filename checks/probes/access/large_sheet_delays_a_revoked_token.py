"""design/removals.md: "A removal outlasts any restore that leaves one record of it", and a restored directory serves only once the other
nodes have had time "to give revocations back". A revoked token is shut out within 10 s.

After the backup, a sheet is added, and an earlier researcher is revoked. A machine with a gateway is lost, and the directory is restored. The other gateway
is 160 ms away and back, runs all the time, and has the revocation. The token must get no answer. With `control`, the sheet has 5 people and not 5,000."""
import shutil
import sys
import time

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.relays import LongLink
from checks.harness.verdict import until

with founded(OperatedMesh) as mesh:
    mesh.stop("gateway-1")
    file = mesh.folder / "gateway-1/node.toml"
    for address in mesh.directory:
        (line := LongLink(address)).round_trip = 0.16
        file.write_text(file.read_text().replace(address, line.address))
    mesh.start("gateway-1")
    mesh.join("hill")
    mesh.deposit("hill", 1)
    stolen = mesh.admin("add-researcher", "bo")
    until("the token works", lambda: all(mesh.search([1], gateway, stolen)[0] == "complete" for gateway in (0, 1)))
    mesh.back_up()

    rows = [f"person{n}@example.org,consortium;clinical;site-{n % 40}\n" for n in range(5 if "control" in sys.argv[1:] else 5000)]
    (mesh.folder / "people.csv").write_text("email,groups\n" + "".join(rows))
    mesh.admin("add-researchers", "people.csv", "--tokens", "tokens.csv", "--expires", 365)
    mesh.admin("revoke-researcher", "bo")
    time.sleep(12)
    until("the token is refused", lambda: all(mesh.search([1], gateway, stolen)[0] == 401 for gateway in (0, 1)) and mesh.run("status").returncode == 0)

    mesh.stop("gateway-0")
    shutil.rmtree(mesh.folder / "gateway-0/data")
    mesh.restore_directory()
    mesh.start("gateway-0")
    began, answered = time.monotonic(), []
    while time.monotonic() < began + 45:
        if mesh.search([1], 0, stolen)[2].get(1):
            answered.append(time.monotonic() - began)
        time.sleep(0.2)
    until("the gateway serves others", lambda: mesh.search([1], 0)[0] == "complete")
    print(f"the revoked token got hits from {answered[0]:.1f} to {answered[-1]:.1f} s after the restore" if answered else "holds")
    sys.exit(bool(answered))
