"""context.md: "A correction takes effect within 10 s", and a lab gives `context unknown` only "when it has just started". promises.md: "After a start it
reads the directory's copies".

A lab on a steady line of 1 Mbit/s has 1,000 deposits, each with a context. Its node restarts. Within a minute it must be covered in a search with a filter,
and take a correction. With the argument `control` it has 200 deposits."""
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlencode

from checks.harness.faults import set_faults, slow_links
from checks.harness.nodes import health
from checks.harness.scene import end_node, staged, start
from checks.harness.spectra import entry, library
from checks.harness.verdict import until, within

CONTEXT = urlencode(
    {
        "organism": "Homo sapiens",
        "tissue": "blood plasma",
        "disease": "severe acute respiratory syndrome",
        "country": "Kenya",
        "collected": "2026-11",
        "instrument": "Orbitrap Fusion Lumos",
        "fragmentation": "HCD",
        "label": "label free",
        "dataset": "PXD000001",
        "origin": "clinical",
    }
)


def is_covered(mesh):
    return "lab-0000" in mesh.ask("PEPTIDEWWK", where={"country": ["Kenya"]}, deadline_ms=5000)[1]["covered"]


with staged("--labs", 1, "--network-faults") as mesh, ThreadPoolExecutor(8) as pool:
    lab = mesh.node("lab-0000")
    files = [entry("PEPTIDEWWK"), *(library([nth]).encode() for nth in range(199 if "control" in sys.argv else 999))]
    list(
        pool.map(lambda file: until("a deposit", lambda: mesh.deposit(0, file, f"20261104_QE2_plasma_cohort_B_patient_0042_rep1.mgf&{CONTEXT}") == 201), files)
    )
    set_faults(mesh, slow_links([lab], 1))
    time.sleep(2)
    until("the lab is covered on its thin line", lambda: is_covered(mesh))
    end_node(lab)
    start(mesh, lab)
    until("the lab is searched without a filter", lambda: mesh.ask("PEPTIDEWWK", deadline_ms=5000)[0])
    covered = within(60, lambda: is_covered(mesh))
    print("with a filter, the coverage is", mesh.ask("PEPTIDEWWK", where={"country": ["Kenya"]}, deadline_ms=5000)[1])
    print("a correction gets", correction := mesh.at_lab(0, "/v1/deposits/7/context", b'{"tissue": "serum"}', "PUT"))
    print("a plain deposit gets", mesh.deposit(0, entry("AEFVEVTK")), "and a withdrawal", mesh.at_lab(0, "/v1/deposits/8", method="DELETE")[0])
    print("its /healthz says", health(lab), "and `status` exits with", mesh.run("status").returncode)
sys.exit(not covered or correction[0] != 200)
