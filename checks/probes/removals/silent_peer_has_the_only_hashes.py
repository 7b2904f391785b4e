"""copies.md: no upload brings a scan of a withdrawn deposit back, while any of the lab's nodes has its hashes.

In a lab of three, one node is down while a deposit is made and withdrawn. Another then loses its hashes in both places, and the last is down.
A part of the deposit must not be saved. With `control` the hashes beside the policy stay."""
import shutil
import sys
from pathlib import Path

from checks.harness.client import call
from checks.harness.nodes import config_path, until_healthy, url
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import library
from checks.harness.verdict import need, until, within

with staged("--labs", 1, "--lab-replicas", 3) as mesh:
    emptied, silent, absent = mesh.nodes("lab")

    def at(node, path, body=None, method=None):
        return call(url(node) + path, mesh.layout["labs"][0]["token"], body, method)[0]

    def send(node, numbers):
        return at(node, "/v1/deposits?name=run.mgf", library(numbers).encode())

    until("a first deposit", lambda: send(absent, [99]) in (200, 201))
    stop(mesh, absent)
    until("the deposit", lambda: send(emptied, range(10)) in (200, 201))
    until("its withdrawal", lambda: at(emptied, "/v1/deposits/2", method="DELETE") == 200)
    until("the peer has the hashes", lambda: any(Path(silent["data_dir"]).glob("withdrawn-hashes/*")))
    stop(mesh, emptied, silent)
    shutil.rmtree(emptied["data_dir"])
    if "control" not in sys.argv:
        shutil.rmtree(config_path(emptied).with_name("policy.toml.withdrawn-hashes"))
    for node in emptied, absent:
        start(mesh, node)
    until_healthy(emptied, absent)
    status = within(10, lambda: (status := send(emptied, range(9))) in (200, 201, 409) and status) or send(emptied, range(9))
    need("the lab answers", status in (200, 201, 409, 503))
    print("a part of the withdrawn deposit gets", status)
    if status in (200, 201):
        sys.exit(1)
    start(mesh, silent)
    later = until("a verdict", lambda: (status := send(absent, range(9))) in (200, 201, 409) and status)
    print("once all nodes are back, it gets", later)
    until("a new deposit", lambda: send(emptied, [50]) in (200, 201))
sys.exit(later != 409)
