"""A withdrawal cannot be undone, so it must take the deposit that was named. With SPECTRAMESH_URL and SPECTRAMESH_TOKEN exported for one lab, `--lab` is
ignored without a word unless `--mesh` is given too (SPECTRAMESH_MESH does not count), and the other lab's deposit is erased.
The reverse holds too: beside `--mesh`, a `--url` on the command line is ignored, although deposits.md says to name a node with it."""
import os, subprocess, sys

from checks.harness.machine import BINARY
from checks.harness.scene import staged
from checks.harness.spectra import library
from checks.harness.users import listed
from checks.harness.verdict import need

with staged("--labs", 2) as mesh:
    need("the deposits are saved", all(mesh.deposit(lab, library([number]).encode()) == 201 for lab in (0, 1) for number in (1, 2)))
    first, second = mesh.layout["labs"]
    withdrawn = lambda lab: [row["deposit"] for row in listed(mesh, lab) if row.get("withdrawn")]
    exported = {**os.environ, "SPECTRAMESH_MESH": str(mesh.folder), "SPECTRAMESH_URL": first["deposit_url"], "SPECTRAMESH_TOKEN": first["token"]}
    done = subprocess.run([BINARY, "withdraw", "1", "--lab", "lab-0001", "--yes"], env=exported, capture_output=True, text=True)
    print(f"withdraw 1 --lab lab-0001 --yes: exit {done.returncode}; withdrawn at lab-0000 {(wrong := withdrawn(0))}, at lab-0001 {withdrawn(1)}")
    done = mesh.run("lab", "log", "--lab", "lab-0000", "--url", "http://127.0.0.1:1", "--retry-for", 0)
    print(f"lab log --mesh DIR --lab lab-0000 --url (a closed port): exit {done.returncode}")
    right = subprocess.run([BINARY, "withdraw", "2", "--mesh", mesh.folder, "--lab", "lab-0001", "--yes"], env=exported, capture_output=True, text=True)
    need(f"control: --mesh replaces the exported variables, as searching.md says: {right.stderr}", right.returncode == 0 and 2 in withdrawn(1))
sys.exit(bool(wrong) or done.returncode == 0)
