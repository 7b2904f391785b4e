"""guide/watching.md: `status` "shows each directory replica, each gateway and aggregator, and each lab, and exits with 2 if any is in trouble".

A gateway and a leaf are both certified under their machine's name, which guide/operating.md allows for ("nodes of several labs or roles bear the same name").
Each in turn is killed, and `status` must exit with 2. It is a cure too if `admin certify` refuses the second name. With `control`, the names differ."""
import signal
import sys
import time

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import until

PAIR = ("leaf-1", "gateway-1")


class NamedByMachine(OperatedMesh):
    def configure(self, name, role, certified_as=None, **settings):
        super().configure(name, role, "m1" if name in PAIR and "control" not in sys.argv[1:] else name, **settings)

    def admin(self, *arguments):
        if arguments[:3] != ("certify", "gateway", "m1"):
            return super().admin(*arguments)
        return "" if self.run("admin", *arguments).returncode == 0 else super().admin("certify", "gateway", "m1-gateway", *arguments[3:])


with founded(NamedByMachine) as mesh:
    mesh.join("hill")
    mesh.deposit("hill", 1)
    faults = []
    for name in PAIR:
        until("all is well", lambda name=name: mesh.health(name) == 200 and mesh.run("status").returncode == 0)
        mesh.stop(name, how=signal.SIGKILL)
        time.sleep(15)
        if (done := mesh.run("status")).returncode != 2:
            faults.append(
                f"{name} has been dead for 15 s, and status exits {done.returncode}: {[line.strip() for line in done.stdout.splitlines() if 'well' in line]}"
            )
        mesh.start(name)
    print("\n".join(faults) or "holds")
    sys.exit(bool(faults))
