"""CLIENT-2, CLIENT-4. The only lab that a spectrum concerns is down, and the second gateway is cut off from everything. The first gateway is sound,
and covers the other lab. The command throws its answer away for that of the second, which covers nothing, and exits with 3.
With `control`, no gateway is cut off."""
import json
import sys

from checks.harness.client import call
from checks.harness.faults import cut_off
from checks.harness.launcher import run
from checks.harness.scene import staged, stop
from checks.harness.spectra import mgf, spectrum_of
from checks.harness.users import await_count
from checks.harness.verdict import need, until

PEPTIDES = ["LVNELTEFAK", "AEFVEVTK"]
with staged("--labs", 2, "--network-faults") as mesh:
    (query := mesh.folder / "one.mgf").write_text(mgf(PEPTIDES[0]))
    for lab, peptide in enumerate(PEPTIDES):
        need("a deposit is saved", mesh.deposit(lab, mgf(peptide, SEQ=peptide).encode()) == 201)
        await_count(mesh, f"lab-000{lab}", 1)
    urls, body = mesh.layout["gateways"], json.dumps({"spectra": [spectrum_of(PEPTIDES[0])]}).encode()
    coverage = lambda url: (call(url + "/v1/search", mesh.token(0), body, timeout=3)[1] or {}).get("coverage", {})
    stop(mesh, mesh.node("lab-0000"))
    if "control" not in sys.argv:
        second = [node for node in mesh.nodes("gateway") if node["status_url"] == urls[1]]
        cut_off(mesh, second, mesh.nodes("directory") + mesh.nodes("aggregator") + mesh.nodes("lab"))
        until("the second gateway covers nothing", lambda: coverage(urls[1]).get("covered") == {})
    until("the first lacks just one lab", lambda: coverage(urls[0]).get("missing") == {"lab-0000": "unreachable"})
    done = run("search", query, "--url", ",".join(urls), "--token", mesh.token(0))
    print("exit", done.returncode, done.stderr)
sys.exit(done.returncode != 0)
