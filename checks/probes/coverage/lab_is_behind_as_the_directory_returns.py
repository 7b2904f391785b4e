"""promises.md: without a majority of the directory, searches go on over every lab that has not restarted. One that missed the directory's last word
is covered by a gateway's hint. But gateways took up the new era as soon as the majority was back, and labs only after its first 2 s.
A hint counts only in its own era, so the lab was `behind` in between."""
import json, sys, time

from checks.harness.faults import set_faults
from checks.harness.scene import crash, staged, start
from checks.harness.spectra import entry
from checks.harness.users import admin
from checks.harness.verdict import until

LAB = "lab-0000"

with staged("--labs", 2, "--network-faults") as mesh:
    def cut(rules):
        set_faults(mesh, rules)
        time.sleep(1)

    def coverage():
        return mesh.ask("PEPTIDEWWK")[1]

    for number in range(2):
        assert mesh.deposit(0, b"# %d\n" % number + entry("PEPTIDEWWK")) == 201
    until("the deposits are searched", lambda: coverage()["covered"].get(LAB) == 2)
    replicas = mesh.nodes("directory")
    cut(f"[[cuts]]\nfrom = {json.dumps([node['name'] for node in replicas])}\nto = [\"{LAB}\"]\n")
    done = admin(mesh.folder, "retire", LAB, 1, "--yes")
    until(f"a deposit is retired: {done.stderr}", lambda: done.returncode == 0, 0)
    until("the lab is covered without it", lambda: coverage().get("retired") == {LAB: [1]})
    for node in replicas[:2]:
        crash(mesh, node)
    cut("")
    time.sleep(10)
    until("the lab is covered in the outage", lambda: LAB in coverage()["covered"], 0)
    for node in replicas[:2]:
        start(mesh, node)
    began, missed, partial_until = time.monotonic(), [], 0
    while (at := time.monotonic() - began) < 15:
        seen = coverage()
        missed += [(round(at, 2), seen["missing"][LAB])] if LAB in seen["missing"] else []
        partial_until = at if seen.get("stale_members") else partial_until
        time.sleep(0.05)
    until("the gateway reads the directory again", lambda: not seen.get("stale_members"), 0)
    print(f"the members were stale until {partial_until:.1f} s after the restart, and the lab was missing {len(missed)} times: {missed[:1] + missed[-1:]}")
sys.exit(bool(missed))
