"""access.md says that a lab which blocks anyone is always asked, so that a blocked researcher cannot read its precursor bins from the coverage.
A lab is cut off from every other node, and then blocks someone for the first time. The control is a lab that blocked them before the cut."""
import sys, time

from checks.harness.faults import cuts, set_faults
from checks.harness.scene import staged
from checks.harness.spectra import entry
from checks.harness.verdict import need, until

HELD, ABSENT = "PEPTIDEWWK", "LVNELTEFAK"

with staged("--labs", 2, "--network-faults") as mesh:
    block = lambda lab: mesh.at_lab(lab, "/v1/policy", b'{"researchers": {"researcher-0000": "blocked"}}', "PATCH")[0] == 200
    told = lambda lab: {peptide: mesh.ask(peptide)[1]["missing"].get(f"lab-{lab:04}", "covered") for peptide in (HELD, ABSENT)}
    need("the deposits are saved", all(mesh.deposit(lab, entry(HELD)) == 201 for lab in (0, 1)))
    need("the control's block is taken", block(1))
    until("it is in force", lambda: set(told(1).values()) == {"declined"})
    until("the other lab is searched", lambda: set(told(0).values()) == {"covered"})
    set_faults(mesh, cuts(mesh.nodes("lab"), [*mesh.nodes("aggregator"), *mesh.nodes("gateway"), *mesh.nodes("directory")]))
    time.sleep(1)
    need("the block is taken during the cut", block(0))
    time.sleep(11)
    print("control, blocked before the cut:", control := told(1))
    need("the control is never covered", "covered" not in control.values())
    print("blocked during the cut, for a precursor that the lab holds and one that it does not:", seen := told(0))
sys.exit("covered" in seen.values())
