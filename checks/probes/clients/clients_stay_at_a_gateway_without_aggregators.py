"""CLIENT-2: clients "go to another gateway when one fails". What the fix of U3 left.
The first gateway reaches the directory, but no aggregator, and so no lab. A client leaves it only if every lab is `unreachable` or `stalled`. So it stays if
one lab is `excluded`, or is covered unasked because it has nothing in the window. With `control`, that gateway is killed instead."""
import json
import sys

from checks.harness.client import call
from checks.harness.faults import cut_off
from checks.harness.launcher import run
from checks.harness.scene import staged, stop
from checks.harness.spectra import mgf, spectrum_of
from checks.harness.users import await_count
from checks.harness.verdict import need, until

PEPTIDE, OTHER = "LVNELTEFAK", "AEFVEVTK"
with staged("--labs", 2, "--network-faults") as mesh:
    (query := mesh.folder / "one.mgf").write_text(mgf(PEPTIDE))
    (both := mesh.folder / "both.mgf").write_text(mgf(PEPTIDE) + mgf(OTHER))
    for lab, peptide in enumerate([PEPTIDE, OTHER]):
        need("a deposit is saved", mesh.deposit(lab, mgf(peptide, SEQ=peptide).encode()) == 201)
        await_count(mesh, f"lab-000{lab}", 1)
    urls = mesh.layout["gateways"]
    first = next(node for node in mesh.nodes("gateway") if node["status_url"] == urls[0])
    ask = lambda url: call(url + "/v1/search", mesh.token(0), json.dumps({"spectra": [spectrum_of(PEPTIDE)]}).encode(), timeout=3)[1] or {}
    if "control" in sys.argv:
        stop(mesh, first)
    else:
        cut_off(mesh, [first], mesh.nodes("aggregator") + mesh.nodes("lab"))
        until("the first gateway has lost the lab", lambda: ask(urls[0]).get("coverage", {}).get("missing", {}).get("lab-0000") in ("unreachable", "stalled"))
    until("the second gateway covers every lab", lambda: ask(urls[1]).get("status") == "complete")
    print("the first gateway says", ask(urls[0]).get("coverage"))
    failed = False
    for words in [both], [both, "--labs", "lab-0000"], [query], [query, "--require-complete", "--time-limit", 5]:
        done = run("search", *words, "--url", ",".join(urls), "--token", mesh.token(0))
        print(words[0].name, *words[1:], "exits with", done.returncode, "and finds it:", PEPTIDE in done.stdout, done.stderr.splitlines()[:2])
        failed |= PEPTIDE not in done.stdout
sys.exit(failed)
