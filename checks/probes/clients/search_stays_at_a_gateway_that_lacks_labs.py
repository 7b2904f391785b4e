"""JN50. commands.md, of `--url`: "Give several to fail over."

The first of two gateways is cut off from the regionals of one lab's region. The second reaches both labs. `search` is given both,
and must cover both labs. With `control` it is given them in the other order."""
import json
import sys

from checks.harness.client import call
from checks.harness.faults import cut_off
from checks.harness.launcher import run
from checks.harness.nodes import url
from checks.harness.scene import staged
from checks.harness.spectra import mgf, spectrum_of
from checks.harness.verdict import until

PEPTIDE = "LVNELTEFAK"

with staged("--labs", 2, "--wan", "global", "--network-faults") as mesh:
    def covered_at(gateway):
        status, answer = call(url(gateway) + "/v1/search", mesh.token(0), json.dumps({"spectra": [spectrum_of(PEPTIDE)], "deadline_ms": 3000}).encode())
        return {lab for lab, deposits in answer["coverage"]["covered"].items() if deposits} if status == 200 else None

    for lab in (0, 1):
        until("a receipt", lambda lab=lab: mesh.deposit(lab, mgf(PEPTIDE, SEQ=PEPTIDE).encode()) == 201)
    (cut, whole), far = mesh.nodes("gateway")[:2], mesh.nodes("lab")[1]
    until("the first gateway covers both labs", lambda: covered_at(cut) == {"lab-0000", "lab-0001"})
    cut_off(mesh, [cut], mesh.named(f"regional-{far['region']}"))
    until("only the second does", lambda: covered_at(cut) == {"lab-0000"} and covered_at(whole) == {"lab-0000", "lab-0001"})
    (file := mesh.folder / "query.mgf").write_text(mgf(PEPTIDE, TITLE="query"))
    first, second = (whole, cut) if "control" in sys.argv else (cut, whole)
    search = lambda: run("search", file, "--url", url(first), "--url", url(second), "--token", mesh.token(0), "--deadline-ms", 3000)
    done = until("the search covers a lab", lambda: (ended := search()).returncode == 0 and ended)
    print("exit", done.returncode, done.stderr)
sys.exit("Complete: 2 of 2" not in done.stderr)
