"""P56. The contract: "A removal exits with 3 if a gateway has not confirmed it". operating.md: it counts "those that have reported to the directory
within the last hour", and of the administrator's folder, "an old backup will do".

A gateway is frozen, so it confirms nothing. Once a second gateway has its name, as while it moves to a new machine. Once it was added after the
folder's backup, and the replicas have restarted in turn. With `control`, the second gateway has another name, and the folder is not restored.
"""

import signal
import sys
import time

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh

is_control = "control" in sys.argv
with founded(OperatedMesh) as mesh:
    def add_gateway(folder, name):
        mesh.configure(folder, "gateway", name, http_listen=mesh.new_address())
        mesh.start(folder)
        mesh.until_healthy(folder)
        time.sleep(4)

    def passes_for_confirmed(researcher):
        done = mesh.run("admin", "revoke-researcher", researcher)
        print(f"revoke-researcher {researcher}: exit {done.returncode}; status: exit {mesh.run('status').returncode}", done.stderr[:120])
        return done.returncode == 0

    mesh.join("hill")
    mesh.deposit("hill", 1)
    mesh.admin("add-researcher", "bo")
    add_gateway("moved", "gateway-3" if is_control else "gateway-1")
    mesh.running["gateway-1"].send_signal(signal.SIGSTOP)
    by_namesake = passes_for_confirmed("bo")
    mesh.running["gateway-1"].send_signal(signal.SIGCONT)

    mesh.back_up()
    add_gateway("gateway-2", "gateway-2")
    if not is_control:
        mesh.restore_admin_folder()
    mesh.run("status")
    mesh.running["gateway-2"].send_signal(signal.SIGSTOP)
    for replica in mesh.replicas:
        mesh.restart(replica)
        mesh.until_healthy(replica)
        time.sleep(2)
    sys.exit(passes_for_confirmed("ada") or by_namesake)
