"""REMOVE-8: a revoked token "is shut out within 10 s" at every gateway that can reach a majority of the directory.

The line between a gateway and the replica that it uses narrows to 120 kbit/s. Its lines to the other two are sound. A sheet of 5,000 people is added, and
then a researcher is revoked. 10 s later the token must get no hits. With `control` no line narrows."""
import sys
import time

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.relays import LongLink
from checks.harness.verdict import need, until, within

with founded(OperatedMesh) as mesh:
    mesh.stop("gateway-1")
    file, lines = mesh.folder / "gateway-1/node.toml", [LongLink(address) for address in mesh.directory]
    for address, line in zip(mesh.directory, lines):
        file.write_text(file.read_text().replace(address, line.address))
    mesh.start("gateway-1")
    mesh.join("hill")
    mesh.deposit("hill", 1)
    stolen = mesh.admin("add-researcher", "bo")
    until("the token works", lambda: mesh.search([1], 1, stolen)[2].get(1))

    def add_sheet(name, people):
        (mesh.folder / "people.csv").write_text("email,groups\n" + "".join(f"{name}{n}@example.org,consortium\n" for n in range(people)))
        mesh.admin("add-researchers", "people.csv", "--tokens", f"{name}.csv", "--expires", 365)

    def only_line():
        """A gateway picks one replica for its reads and one for its check-ins. One time in three they are the same."""
        mesh.stop("gateway-1")
        for line in lines:
            line.carried = 0
        mesh.start("gateway-1")
        until("the gateway is back", lambda: mesh.search([1], 1, stolen)[0] == "complete")
        time.sleep(1)
        used = [line for line in lines if line.carried > 150_000]
        return used[0] if len(used) == 1 else None

    add_sheet("early", 2000)  # This shows which lines the gateway uses.
    line = until("the gateway uses one replica", only_line, 120)
    line.bytes_per_s = None if "control" in sys.argv else 15_000
    add_sheet("person", 5000)
    newcomer = mesh.admin("add-researcher", "cy")  # A notice may bring the revocation, but only the pages after the sheet bring this.
    began, last = time.monotonic(), (0.0, None)
    need("the revocation is recorded", mesh.run("admin", "revoke-researcher", "bo").returncode in (0, 3))
    while (passed := time.monotonic() - began) < 90 and (answer := mesh.search([1], 1, stolen))[0] != 401:
        last = (passed, answer[0]) if answer[2].get(1) else last
        time.sleep(0.3)
    print(f"the revoked token last got hits {last[0]:.0f} s after its revocation, in an answer that is {last[1]}")
    print("the token from just before it works by then:", is_read := bool(within(10 - passed, lambda: mesh.search([1], 1, newcomer)[2].get(1))))
    sys.exit(last[0] > 10 or not is_read)
