"""OPS-1: "`status` exits with 2 if any node is in trouble." A lab restarts with no way to the directory, so every answer lacks it."""
import time

from checks.harness.faults import cuts, set_faults
from checks.harness.scene import staged, stop
from checks.harness.spectra import entry, noise
from checks.harness.verdict import judge, until


def status_sees_a_lab_that_every_answer_lacks():
    with staged("--labs", 2, "--network-faults") as mesh:
        assert mesh.deposit(0, entry("AEFVEVTK")) == 201
        until("an answer is complete", lambda: (mesh.search(noise(5))[1] or {}).get("status") == "complete", 60)
        until("all is well", lambda: mesh.run("status").returncode == 0)
        stop(mesh, lab := mesh.nodes("lab")[0])
        set_faults(mesh, cuts([lab], mesh.nodes("directory")))
        time.sleep(0.5)
        mesh.restart(lab)
        time.sleep(25)
        missing, status = mesh.ask("AEFVEVTK")[1]["missing"], mesh.run("status")
        until("answers lack the lab", lambda: missing, 0)
        print(status.stdout)
        return f"answers lack {missing}, and `status` exits with 0" if status.returncode == 0 else None


judge(status_sees_a_lab_that_every_answer_lacks)
