""""A replica that is stopped with SIGTERM while its machine or container shuts down tells the leader what its disk holds instead."

One replica of three is down. Another runs as in a container, with process ids and a /dev/shm of its own, and under a small init, as `docker run --init` gives
it. That container is stopped cleanly and started again. A deposit must get a receipt. With `control` the replica is the container's first process. It needs
root."""
import signal
import subprocess
import sys
from pathlib import Path

from checks.harness.nodes import all_well, health, leader_of
from checks.harness.scene import end_node, staged, stop
from checks.harness.spectra import library
from checks.harness.verdict import need, unstaged, until, within

CONTAINER = ["unshare", "--pid", "--fork", "--kill-child", "--mount-proc", "sh", "-c", 'mount -t tmpfs none /dev/shm && exec "$@"', "sh"]
INIT = [] if "control" in sys.argv else ["sh", "-c", '"$@" & trap "kill $!; wait" TERM; wait', "sh"]


def stop_container(container):
    first, = Path(f"/proc/{container.pid}/task/{container.pid}/children").read_text().split()
    end_node({"pid": int(first)}, signal.SIGTERM)
    container.wait()


sys.excepthook = lambda *error: unstaged(repr(error[1]))
need("namespaces", subprocess.run([*CONTAINER, "true"]).returncode == 0)
with staged("--labs", 1) as mesh:
    replicas = mesh.nodes("directory")
    leader = leader_of(replicas)
    down, other = [node for node in replicas if node is not leader]
    end_node(other)
    container = mesh.spawn([*CONTAINER, *INIT, *other["argv"]])
    try:
        all_well(replicas)
        need("the leader has stayed", leader_of(replicas) is leader)
        stop(mesh, down)
        until("a receipt with one replica down", lambda: mesh.deposit(0, library([1]).encode()) == 201)
        stop_container(container)
        container = mesh.spawn([*CONTAINER, *INIT, *other["argv"]])
        has_receipt = within(60, lambda: mesh.deposit(0, library([2]).encode()) == 201)
        print(f"a receipt: {has_receipt}. {other['name']} says {health(other)}")
    finally:
        container.kill()
sys.exit(not has_receipt)
