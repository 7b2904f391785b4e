"""watching.md: `lab doctor` finds `certificate` if that has ended. The certificates of a mesh's first nodes all end on the same day.

Every clock is put two days past it, so that none is wrong."""
import json
import sys

from checks.harness.faults import with_shiftable_clocks
from checks.harness.scene import staged
from checks.harness.verdict import within
from checks.probes.kits.diagnosis_kit import Patient

with staged("--labs", 1) as mesh:
    for name in [node["name"] for node in mesh.nodes("directory") + mesh.nodes("lab")]:
        node, shift_clocks = with_shiftable_clocks(mesh, name)
    shift_clocks(wall=367 * 86_400)
    lab = Patient(mesh, node)
    lab.environment = dict(word.split("=", 1) for word in node["argv"][1:3])

    def names_the_lapse():
        print(found := json.loads(lab.doctor("--json").stdout)["findings"])
        return all(it["cause"] != "clock" for it in found) and any(it["cause"] == "certificate" and "admin certify" in it["advice"] for it in found)

    is_named = within(10, names_the_lapse, pause=2)
sys.exit(not is_named)
