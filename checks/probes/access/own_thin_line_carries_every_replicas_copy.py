"""REMOVE-8: a revoked token "is shut out within 10 s" at every gateway that can reach a majority of the directory.

A gateway reaches all replicas over one steady line. A sheet is added, and a researcher revoked. 10 s later the token must get no hits.
With `control`, the sheet is small."""
import sys
import time

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.relays import SharedLink
from checks.harness.verdict import need, until

REPLICAS, BYTES_PER_S = [int(word) for word in sys.argv[1:] if word.isdigit()] or (5, 250_000)

with founded(OperatedMesh, replicas=REPLICAS) as mesh:
    mesh.stop("gateway-1")
    file, lines = mesh.folder / "gateway-1/node.toml", [SharedLink(address, BYTES_PER_S) for address in mesh.directory]
    for address, line in zip(mesh.directory, lines):
        line.lock, line.free_at = lines[0].lock, lines[0].free_at
        file.write_text(file.read_text().replace(address, line.address))
    mesh.start("gateway-1")
    mesh.join("hill")
    mesh.deposit("hill", 1)
    stolen = mesh.admin("add-researcher", "bo")
    until("the token works", lambda: mesh.search([1], 1, stolen)[2].get(1))
    people = range(50 if "control" in sys.argv else 5000)
    (mesh.folder / "people.csv").write_text("email,groups\n" + "".join(f"person{n}@example.org,consortium\n" for n in people))
    mesh.admin("add-researchers", "people.csv", "--tokens", "tokens.csv", "--expires", 365)
    began, last = time.monotonic(), 0.0
    need("the revocation is recorded", (code := mesh.run("admin", "revoke-researcher", "bo").returncode) in (0, 3))
    while (passed := time.monotonic() - began) < 90 and (answer := mesh.search([1], 1, stolen))[0] != 401:
        last = passed if answer[2].get(1) else last
        time.sleep(0.3)
    print(f"exit {code}; last hits after {last:.1f} s, refused after {passed:.1f} s; KB to each replica: {[line.carried >> 10 for line in lines]}")
    sys.exit(last > 10)
