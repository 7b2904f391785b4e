"""G15. CTX-3: "A correction is in force within 10 s." CTX-4: "A node that may have missed a correction is missing for `where`."

One node of two hangs, so the curator takes it out of the other's `peers`, wrongly calls it stopped, and removes a deposit's disease.
The hung node wakes 11 s later, while the other is down. No search for that disease may find the deposit. With `control` the hung node is restarted instead."""
import sys
import time

from checks.harness.curating import command, deposit
from checks.harness.nodes import paused, until_healthy
from checks.harness.scene import reconfigure, staged, start, stop
from checks.harness.spectra import peptide_number, spectrum_of
from checks.harness.verdict import need, until, within

with staged("--labs", 1, "--lab-replicas", 2) as mesh:
    def found():
        status, answer = mesh.search([spectrum_of(peptide_number(1))], where={"disease": ["Ebola"]}, deadline_ms=3000)
        return status == 200 and answer["results"][0]["hits"] and (answer["coverage"], answer["deposits"])

    hung, other = mesh.nodes("lab")
    need("the run", deposit(mesh, 20, "--disease", "Ebola"))
    until("it is found by its disease", found)
    time.sleep(3)
    with paused(hung):
        reconfigure(mesh, other, peers=[])
        until("the curator's word", lambda: command(mesh, "lab", "settle", "--old-machine-is-stopped", "--url", other["status_url"]))
        until_healthy(other)
        need("the correction", command(mesh, "lab", "context", 1, "--disease", "", "--url", other["status_url"]))
        time.sleep(11)
        stop(mesh, other)
        if "control" in sys.argv:
            stop(mesh, hung)
            start(mesh, hung)
    print("a search for the removed disease gives", stale := within(12, found))
sys.exit(bool(stale))
