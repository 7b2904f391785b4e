"""promises.md: a lab is `unproven` only if "the directory is silent or has just restarted", and one lab's fault does not cost another.
On one machine, a lab takes a deposit. Then one replica of three and the other lab are stopped for the length of one batch. Each replica has two turns."""
import os, signal, time

from checks.harness.scene import staged
from checks.harness.spectra import entry
from checks.harness.verdict import judge, until


def a_lab_that_has_just_deposited_is_covered():
    with staged("--labs", 2, "--directory-replicas", 3) as mesh:
        for lab in range(2):
            until("each lab takes a deposit", lambda: mesh.deposit(lab, entry("PEPTIDEWWK")) == 201)
        other, lacking = next(node for node in mesh.nodes("lab") if node["name"] == "lab-0001"), 0
        for replica in mesh.nodes("directory") * 2:
            until("both labs are searched", lambda: sum(map(bool, mesh.ask("PEPTIDEWWK")[1]["covered"].values())) == 2)
            time.sleep(3)
            until("the next deposit is taken", lambda: mesh.deposit(0, b"# %d\n" % time.time_ns() + entry("PEPTIDEWWK")) == 201)
            try:
                for node in replica, other:
                    os.kill(node["pid"], signal.SIGSTOP)
                _, coverage = mesh.ask("PEPTIDEWWK", deadline_ms=600)
            finally:
                for node in replica, other:
                    os.kill(node["pid"], signal.SIGCONT)
            print(f"  without {replica['name']}:", coverage, flush=True)
            lacking += "lab-0000" in coverage["missing"]
    return lacking and f"{lacking} of 6 answers lack the lab that had no fault"


judge(a_lab_that_has_just_deposited_is_covered)
