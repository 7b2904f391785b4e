"""promises.md: a gateway that is cut off from the directory goes on over the labs that can vouch, and one that has never read it refuses.

A gateway restarts after its lab has taken a deposit, and loses the directory a moment later. It must not answer without that lab."""
import sys
import time

from checks.harness.faults import cut_off, set_faults
from checks.harness.nodes import all_well
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import library, peptide_number, spectrum_of
from checks.harness.verdict import until, within

with staged("--labs", 1, "--wan", "global", "--network-faults") as mesh:
    gateway = mesh.nodes("gateway")[0]
    outcomes: list[str] = []

    def outcome() -> str:
        status, answer = mesh.search([spectrum_of(peptide_number(0))], deadline_ms=3000)
        return str(answer["coverage"]["missing"].get("lab-0000", "covered")) if status == 200 else "refused"

    until("a deposit is saved", lambda: mesh.deposit(0, library([0]).encode()) == 201)
    for number in range(1, 11):
        until("the lab is covered", lambda: outcome() == "covered")
        time.sleep(1.5)
        stop(mesh, gateway)
        until("a deposit is saved", lambda: mesh.deposit(0, library([number]).encode()) == 201)  # noqa: B023
        start(mesh, gateway)
        time.sleep(0.2 + 0.1 * number)
        cut_off(mesh, [gateway], mesh.nodes("directory"))
        within(4, lambda: outcome() == "covered")
        outcomes.append(outcome())
        set_faults(mesh)
        all_well([gateway])
print(outcomes)
sys.exit("unproven" in outcomes)
