"""A lab is `damaged` "until it has the deposit back or its curator accepts the loss", and without the directory a lab that kept running is covered.

A lone lab goes back with the directory, and loses deposits 3 and 4 and the withdrawal of 2. One gateway is paused meanwhile, in an era that the backup lacks.
The curator accepts the loss, and a new file gets number 3. The replicas are killed, and the gateway wakes. It must cover the lab as the other gateway does.
With `control` the replicas keep running."""
import signal
import sys

from checks.probes.kits.slept_acceptance import play

play(lambda mesh: "control" in sys.argv or mesh.stop(*mesh.replicas, how=signal.SIGKILL))
