"""promises.md says that any clock may jump and that labs are covered again 5 s after a fault ends; operating.md, that renewal has no
downtime. But a node that renews while the registrar's clock is a month ahead overwrites its good certificate with one that is not valid
yet, and never asks again. With every clock right, it is shut out at its next reconnection, for weeks; the directory's replicas go together."""
import sys, time

from checks.harness.calendar_mesh import CalendarMesh
from checks.harness.manual_mesh import founded
from checks.harness.verdict import within

AHEAD = float(sys.argv[1]) if len(sys.argv) > 1 else 31  # With 0, this is the control, and passes.
with founded(CalendarMesh) as mesh:
    mesh.lab("hill")
    nodes = [name for name in mesh.running if name != "admin"]
    mesh.stop("admin")  # operating.md: run the registrar "for a few hours each month".
    mesh.calendar(280)
    mesh.must(mesh.admin("admin", "groups"))  # The administrator's own certificate is renewed here, by the right clock.
    before = {name: mesh.certificate(name) for name in nodes}

    mesh.set_clock("admin", 280 + AHEAD)
    mesh.start("admin")
    time.sleep(2)
    for name in nodes:
        mesh.hourly_check(name)
    within(8, lambda: all(mesh.certificate(name) != before[name] for name in nodes), pause=0.5)
    print("renewed:", [name for name in nodes if mesh.certificate(name) != before[name]])

    mesh.set_clock("admin", 280)  # The fault ends.
    time.sleep(1)
    for name in nodes:
        mesh.hourly_check(name)
    time.sleep(3)
    mesh.restart("hill")
    is_covered = within(20, lambda: mesh.ask()[0], pause=0.5)
    print("all clocks are right, and the lab has restarted:", mesh.ask()[1])
    print("a deposit is saved:", is_saved := mesh.deposit("hill", "LVNELTEFAK"))
    code, said = mesh.admin("status")
    print("status gives", code, said)
sys.exit(not (is_covered and is_saved))
