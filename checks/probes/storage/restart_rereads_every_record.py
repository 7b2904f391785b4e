"""promises.md: "Five seconds after a fault ends, its labs are covered again, if the directory has a majority."
At every start a node reads ALL its records from the directory before it answers, 1,024 a round trip, although its ledger has them. So after a month of the
standard workload (a deposit a minute), a lab that is 250 ms from the directory is missing for over 10 s after each restart, and after a year for two minutes.
Give `control` as an argument for a lab of 100 deposits."""
import sys, time

from checks.harness.nodes import config, replace_in_config, until_healthy
from checks.harness.relays import SharedLink
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import noise
from checks.harness.verdict import within

with staged("--labs", 1, "--lab-sizes", 100 if "control" in sys.argv else 43_200, "--deposit-size", 1, "--peaks", "prepared") as mesh:
    (node,) = mesh.nodes("lab")
    until_healthy(node)
    stop(mesh, node)
    for address in config(node)["directory"]:
        replace_in_config(node, f'"{address}"', f'"{SharedLink(address, delay_s=0.25).address}"')
    start(mesh, node)
    began = time.monotonic()
    within(60, lambda: (mesh.search(noise(2), precursor_da=400)[1] or {}).get("status") == "complete")
    print(f"covered again {(seconds := time.monotonic() - began):.1f} s after the start")
sys.exit(seconds > 5)
