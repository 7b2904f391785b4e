"""deposits.md: "With one node down, a lab of two or three stays covered, and a lab of three takes deposits."

A lab of three has withdrawn some other deposit earlier. Its first node is frozen. A new run is sent with a bare `--replace`, and the command is repeated
as its refusal advises. One of three tries must get a receipt. With `control` the node is killed instead, so that its port refuses connections."""
import signal
import sys
import time

from checks.harness.curating import command, deposit
from checks.harness.processes import send_signal
from checks.harness.scene import staged
from checks.harness.spectra import library
from checks.harness.verdict import need, until

with staged("--labs", 1, "--lab-replicas", 3) as mesh:
    first = mesh.nodes("lab")[0]
    until("another deposit", lambda: mesh.deposit(0, library([900]).encode()) == 201)
    need("its withdrawal", command(mesh, "withdraw", 1, "--yes"))
    send_signal(first["pid"], signal.SIGKILL if "control" in sys.argv else signal.SIGSTOP)
    time.sleep(3)
    is_saved = any(deposit(mesh, 20, "--replace") for _ in range(3))
    mesh.kill(first)
sys.exit(not is_saved)
