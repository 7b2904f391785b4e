"""P53. BACKUP-1: "After a restore, labs put back their [...] membership". directory.md lets a contact be lost only "below level 16", of a lab that is down.

A lab joins after the backup, and runs through the restore. The guide forbids repeating `invite`. With `control`, it joins before the backup.
"""

import json
import sys
import time

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import until, within

with founded(OperatedMesh) as mesh:
    def contact():
        return json.loads(until("status answers", lambda: mesh.run("status", "--lab", "hill", "--json").stdout))["contact"]

    time.sleep(3)
    mesh.back_up("before")
    mesh.join("hill")
    mesh.deposit("hill", 1)
    time.sleep(3)
    mesh.back_up("after")
    mesh.restore_directory("after" if "control" in sys.argv else "before")
    mesh.deposit("hill", 2)
    is_kept = within(10, lambda: contact() == "hill@example.org")
    further = mesh.run("admin", "invite", "hill", "--node", "hill-2", "--contact", "hill@example.org")
    print(f"contact: {contact()!r}; an invitation with the lab's own contact: exit {further.returncode}, {further.stderr}")
    sys.exit(not is_kept)
