"""O21. guide/watching.md: `status` "exits with 2 if any is in trouble", and "a lab is in trouble while a node in its `peers` is down".

One node of three dies, and is revoked as `status --lab` advises. It is still in `peers`. With `control`, it is not revoked."""
import signal
import sys
import time

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import until, within

with founded(OperatedMesh) as mesh:
    peers = {node: mesh.new_address() for node in ("hill-1", "hill-2", "hill-3")}
    for node, own in peers.items():
        mesh.join("hill", node, "--peer-listen", own, *[f"--peer={other}" for other in peers.values() if other != own], start=False)
    mesh.start(*peers)
    mesh.deposit("hill-1", 1)
    until("all is well", lambda: mesh.run("status").returncode == 0)
    mesh.stop("hill-3", how=signal.SIGKILL)
    time.sleep(10)
    if len(sys.argv) == 1:
        mesh.admin("revoke-certificate", "hill-3")
        time.sleep(5)
    is_honest = within(15, lambda: mesh.run("status").returncode == 2)
    print(mesh.run("status").stdout.partition("Labs:")[2], mesh.run("status", "--lab", "hill").stdout)
    sys.exit(not is_honest)
