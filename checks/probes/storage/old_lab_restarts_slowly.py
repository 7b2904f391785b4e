"""promises.md: "Five seconds after a fault ends, its labs are covered again." A lab that starts reads its whole list from the directory, 1,024
records to a call and one call after the other, each confirmed by a majority. At the target's one deposit a minute, a far lab that is two weeks
old misses the promise, however few spectra it has, and one that is a year old stays `behind` for three or four minutes after every restart."""
import sys, time

from checks.harness.client import call
from checks.harness.scene import crash, staged, start
from checks.harness.verdict import unstaged, until, within

with staged("--labs", 8, "--lab-sizes", "7x10,1x20000", "--deposit-size", 1, "--wan", "global") as mesh:
    def is_covered(lab):
        status, answer = call(mesh.layout["gateways"][-1] + "/v1/peptides?peptide=PEPTIDEK", mesh.token(0))
        return status == 200 and answer["coverage"]["covered"].get(lab["lab"])

    def seconds_to_return(lab):
        deposits = until("the lab is covered", lambda: is_covered(lab))
        crash(mesh, lab)
        until("the lab is missed", lambda: not is_covered(lab))
        began = time.monotonic()
        start(mesh, lab)
        within(40, lambda: is_covered(lab), 0.1)
        print(f"{lab['lab']}, with {deposits} deposits of one spectrum, is covered {time.monotonic() - began:.1f} s after its start")
        return time.monotonic() - began

    *_, young, old = mesh.nodes("lab")
    if seconds_to_return(young) > 5:
        unstaged("even a young lab takes over 5 s")
    is_late = seconds_to_return(old) > 6  # a second for the look-ups themselves
sys.exit(is_late)
