"""promises.md says that any clock may jump, and operating.md that a revocation takes effect within 10 s. But if one `status` or `admin`
command (or the registrar's hourly check) runs while the administrator's clock is a year ahead, it overwrites the administrator's good
certificate with one that starts next year. With the clock right again nothing replaces that one, so nobody can be revoked, join or renew."""
import sys

from checks.harness.calendar_mesh import CalendarMesh
from checks.harness.manual_mesh import founded
from checks.harness.verdict import within

with founded(CalendarMesh) as mesh:
    mesh.lab("hill")
    mesh.set_clock("admin", 200)  # The control: a jump that is too short to make the certificate due.
    mesh.admin("status")
    mesh.set_clock("admin", 0)
    mesh.must(mesh.admin("admin", "add-researcher", "bo"))
    print("control: after a jump of 200 days and back, the administrator can act")

    before = mesh.certificate("admin")
    mesh.set_clock("admin", 365)
    mesh.admin("status")
    mesh.set_clock("admin", 0)
    print("one `status` ran a year ahead; the certificate was replaced:", mesh.certificate("admin") != before)
    mesh.restart("admin")
    code, said = mesh.admin("admin", "revoke-researcher", "ada")
    print("with the clock right again, revoke-researcher gives", code, said.strip())
    is_revoked = within(10, lambda: mesh.search("PEPTIDEWWK")[0] == 401, pause=0.5)
    print("ada's token is refused:", is_revoked)
sys.exit(code != 0 or not is_revoked)
