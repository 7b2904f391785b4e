"""O31. guide/tree.md: a node that was "paused or cut off" while all replicas moved "asks the registrar". Correct `admin.toml` only "if neither
a command nor the registrar ran meanwhile".

The registrar is paused too, and commands run after each move. With `control` the registrar is restarted at the end."""
import signal
import sys
import time

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import within
from checks.probes.kits.moved_replicas import move_replicas

with founded(OperatedMesh) as mesh:
    mesh.join("hill")
    mesh.deposit("hill", 1)
    time.sleep(4)
    for node in ("hill", "registrar"):
        mesh.running[node].send_signal(signal.SIGSTOP)
    move_replicas(mesh, lambda: all(mesh.health(it) == 200 for it in mesh.replicas) and mesh.run("admin", "researchers").returncode == 0)
    mesh.restart("registrar") if "control" in sys.argv else mesh.running["registrar"].send_signal(signal.SIGCONT)
    mesh.running["hill"].send_signal(signal.SIGCONT)
    is_back = within(70, lambda: mesh.try_to_deposit("hill", 2)[0] in (200, 201))
    print("replicas.json:", (mesh.admin_folder / "replicas.json").read_text(), "\na deposit:", mesh.try_to_deposit("hill", 2))
    mesh.invite("lake")
    joining = mesh.try_to_join("lake")
    print("join:", joining.returncode, joining.stderr[-300:])
    sys.exit(not is_back or joining.returncode != 0)
