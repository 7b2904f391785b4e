"""G24. CTX-3: "A correction is in force within 10 s." CTX-4: "A node that may have missed a correction is missing for `where`."

One node of two hangs for a moment, in which the curator takes it out of the other's `peers` and removes a deposit's disease. It then reaches neither
that peer nor the directory. If that is confirmed, no search for that disease may find the deposit 11 s later. If it is refused, it must succeed
once that node is stopped and the curator has said so. With `control` the directory goes on running."""
import sys
import time

from checks.harness.curating import command, deposit
from checks.harness.nodes import health, paused
from checks.harness.scene import reconfigure, staged, stop
from checks.harness.spectra import peptide_number, spectrum_of
from checks.harness.verdict import need, until, within

with staged("--labs", 1, "--lab-replicas", 2) as mesh:
    def hits():
        status, answer = mesh.search([spectrum_of(peptide_number(1))], where={"disease": ["Ebola"]}, deadline_ms=3000)
        return status == 200 and len(answer["results"][0]["hits"])

    def correct():
        return command(mesh, "lab", "context", 1, "--disease", "", "--url", peer["status_url"])

    unlisted, peer = mesh.nodes("lab")
    need("the run", deposit(mesh, 20, "--disease", "Ebola"))
    until("it is found by its disease", hits)
    time.sleep(3)
    with paused(unlisted):
        reconfigure(mesh, peer, peers=[])
        until("the peer is well, or only waits for that node", lambda: (said := health(peer))[0] == 200 or "leave out" in said[1])
        if is_confirmed := correct():
            stop(mesh, peer, *([] if "control" in sys.argv else mesh.nodes("directory")))
    if not is_confirmed:
        stop(mesh, unlisted)
        need("the correction", command(mesh, "lab", "settle", "--old-machine-is-stopped", "--url", peer["status_url"]) and correct())
    time.sleep(11)
    print("hits for the removed disease:", stale := within(4, hits))
sys.exit(bool(stale))
