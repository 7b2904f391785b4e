"""A lab is open to the group `clinic` alone. `admin remove-from-group Clinic NAME` must fail or warn, or else shut the researcher out.
With `control` the group is spelt as it was made."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import library, peptide_number
from checks.harness.users import hits_of
from checks.harness.verdict import need, until, within

with staged("--labs", 1) as mesh:
    who = mesh.layout["researchers"][0]["name"]
    until("a deposit", lambda: mesh.deposit(0, library([1]).encode()) == 201)
    need("the group is made", mesh.run("admin", "add-to-group", "clinic", who).returncode == 0)
    for change in (["allow", "--group", "clinic"], ["block", "--everyone"]):
        until(change, lambda change=change: mesh.run("policy", *change, "--lab", "lab-0000").returncode == 0)
    until("a hit", lambda: hits_of(mesh, peptide_number(1)))
    done = mesh.run("admin", "remove-from-group", "clinic" if "control" in sys.argv else "Clinic", who)
    has_stopped = within(11, lambda: not hits_of(mesh, peptide_number(1)))
    print(f"exit {done.returncode}: {(done.stdout + done.stderr).strip()} The hits have stopped: {has_stopped}")
sys.exit(done.returncode == 0 and not done.stderr and not has_stopped)
