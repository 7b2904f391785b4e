"""access.md says that a lab which blocks anyone is always asked, since "otherwise a blocked researcher could find out the lab's
precursor bins by watching when it is covered". Once the tiers have restarted while the lab is down, they cover it for a blocked
researcher wherever it has no bin. 1cd4223 widened the exception in privacy.md to allow this."""
import sys, time

from checks.harness.scene import crash, staged
from checks.harness.spectra import entry
from checks.harness.verdict import until

with staged("--labs", 2, "--guarded") as mesh:
    assert mesh.deposit(0, entry("PEPTIDEWWK")) == 201
    until("the deposit is searched", lambda: mesh.ask("PEPTIDEWWK")[0])
    assert mesh.at_lab(0, "/v1/policy", b'{"researchers": {"researcher-0000": "blocked"}}', "PATCH")[0] == 200
    told = lambda: {peptide: mesh.ask(peptide)[1]["missing"].get("lab-0000", "covered") for peptide in ("PEPTIDEWWK", "LVNELTEFAK")}
    until("the block is in force", lambda: set(told().values()) == {"declined"})
    crash(mesh, mesh.nodes("lab")[0])
    time.sleep(1)
    print("control, with the lab down:", told())
    tiers = [*mesh.nodes("aggregator"), *mesh.nodes("gateway")]
    for node in tiers:
        crash(mesh, node)
    for node in tiers:
        mesh.restart(node)
    until("the gateway is back", lambda: "lab-0001" in mesh.ask("AEFVEVTK")[1]["covered"])
    time.sleep(3)
    print("after the tiers have restarted, for a precursor that the lab holds and one that it does not:", seen := told())
sys.exit(len(set(seen.values())) > 1)
