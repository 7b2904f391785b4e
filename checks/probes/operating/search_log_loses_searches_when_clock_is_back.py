"""deposits.md says that a lab's log lists who searched it, and that only a crash loses anything (a minute); promises.md, that any clock may
jump. But once the log has its 90 days, the searches made while the node's clock is further back than that (as after a reset of the hardware
clock) are deleted in the same call that saves them. The lab answers those researchers, and keeps no trace of them."""
import sys

from checks.harness.calendar_mesh import CalendarMesh
from checks.harness.client import call
from checks.harness.manual_mesh import founded
from checks.harness.verdict import until

DAYS = 80 if "control" in sys.argv else 90  # With the argument `control`, this passes.
with founded(CalendarMesh) as mesh:
    rows = lambda days: call(mesh.http["hill"] + f"/v1/searches?days={days}", mesh.curator["hill"])[1]["searchers"]
    mesh.lab("hill")
    eve = mesh.must(mesh.admin("admin", "add-researcher", "eve")).strip()
    for day in range(1, DAYS):
        mesh.set_clock("hill", day)
        until("a day's search", lambda: mesh.ask()[0] and len(rows(90)) > day)
    mesh.set_clock("hill", -3650)
    mesh.token = eve
    print("ten years back, eve gets", until("eve is answered", lambda: mesh.ask()[0]))
    mesh.set_clock("hill", DAYS)
    print("with the clock right again, the log names", names := {row["researcher"] for row in rows(90)})
sys.exit("eve" not in names)
