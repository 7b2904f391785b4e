"""JN46. A lab is `damaged` "until it has the deposit back or its curator accepts the loss", and without the directory a lab that kept running is covered.

This is the scene of gateway_sleeps_through_an_acceptance.py, but the directory and the other keepers restart after the acceptance, and serve for a while.
Then the directory is killed, and the gateway wakes. It must cover the lab. With `control` the replicas keep running after that restart."""
import signal
import sys
import time

from checks.harness.verdict import until
from checks.probes.kits.slept_acceptance import play


def restart_and_fail(mesh):
    is_covered = lambda: mesh.search([5])[2].get(5)
    restarted = [*mesh.replicas, "regional-0", "regional-1", "leaf-0", "leaf-1", "gateway-0"]
    mesh.stop(*restarted, how=signal.SIGKILL)
    mesh.start(*restarted)
    mesh.until_healthy(*mesh.replicas)
    time.sleep(10)
    until("the other gateway covers the lab", is_covered)
    if "control" not in sys.argv:
        mesh.stop(*mesh.replicas, how=signal.SIGKILL)


play(restart_and_fail)
