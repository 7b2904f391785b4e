"""With `after`, one ordinary researcher makes `status` accuse an honest lab of winning implausibly often."""
import json, sys, time

from checks.harness.scene import staged
from checks.harness.spectra import noise


with staged("--labs", 4, "--lab-sizes", "4x20000", "--guarded") as mesh:
    others = {lab["name"]: 1000 for lab in mesh.layout["labs"][1:]}
    for _ in range(40):
        assert mesh.search(noise(200), after=others, fragment_da=0.5)[0] == 200
    time.sleep(5)
    said = mesh.run("status")
    print(said.stdout, said.stderr)
    shares = {lab["name"]: lab.get("first_hit_share") for lab in json.loads(mesh.run("status", "--json").stdout.splitlines()[-1])["labs"]}
    print(shares)
sys.exit((shares["lab-0000"] or 0) > 0.9)
