"""G24. CTX-3: "A correction is in force within 10 s." CTX-4: "A node that may have missed a correction is missing for `where`."

One node of two hangs for a moment, in which the curator takes it out of the other's `peers` and removes a deposit's disease. It then reaches neither
that peer nor the directory. 11 s later, no search for that disease may find the deposit. With `control` the directory goes on running."""
import sys
import time

from checks.harness.curating import command, deposit
from checks.harness.nodes import paused, until_healthy
from checks.harness.scene import reconfigure, staged, stop
from checks.harness.spectra import peptide_number, spectrum_of
from checks.harness.verdict import need, until, within

with staged("--labs", 1, "--lab-replicas", 2) as mesh:
    def hits():
        status, answer = mesh.search([spectrum_of(peptide_number(1))], where={"disease": ["Ebola"]}, deadline_ms=3000)
        return status == 200 and len(answer["results"][0]["hits"])

    unlisted, peer = mesh.nodes("lab")
    need("the run", deposit(mesh, 20, "--disease", "Ebola"))
    until("it is found by its disease", hits)
    time.sleep(3)
    with paused(unlisted):
        reconfigure(mesh, peer, peers=[])
        until_healthy(peer)
        need("the correction", command(mesh, "lab", "context", 1, "--disease", "", "--url", peer["status_url"]))
        stop(mesh, peer, *([] if "control" in sys.argv else mesh.nodes("directory")))
    time.sleep(11)
    print("hits for the removed disease:", stale := within(4, hits))
sys.exit(bool(stale))
