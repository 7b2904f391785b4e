"""promises.md: "A gateway that is dead, paused or cut off can say nothing, so clients enforce the deadline too, and try another gateway."
outbreak.md: `follow` prints each new match, "and nothing can lose it".
The first of two gateways is cut off from the rest of the mesh, and still answers its clients: 200, with every lab missing. No client then tries the second
one, which covers every lab. `search` and `lookup` exit with 3, --require-complete asks the same gateway until its time is over, and `follow` prints nothing.
With `control`, the same gateway is killed instead."""
import json
import sys
import tempfile
import warnings
from pathlib import Path

import spectramesh

from checks.harness.client import call
from checks.harness.faults import cut_off
from checks.harness.launcher import run
from checks.harness.machine import BINARY
from checks.harness.scene import staged, stop
from checks.harness.spectra import mgf, spectrum_of
from checks.harness.users import await_count
from checks.harness.verdict import need, until, within

PEPTIDE = "LVNELTEFAK"
with staged("--labs", 2, "--network-faults") as mesh, tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch:
    (query := Path(scratch, "unknown.mgf")).write_text(mgf(PEPTIDE, TITLE="patient 1"))
    for lab in 0, 1:
        need("a deposit is saved", mesh.deposit(lab, mgf(PEPTIDE, SEQ=PEPTIDE).encode()) == 201)
        await_count(mesh, f"lab-000{lab}", 1)
    urls = mesh.layout["gateways"]
    first = next(node for node in mesh.nodes("gateway") if node["status_url"] == urls[0])
    ask = lambda url: call(url + "/v1/search", mesh.token(0), json.dumps({"spectra": [spectrum_of(PEPTIDE)]}).encode(), timeout=3)[1] or {}
    if "control" in sys.argv:
        stop(mesh, first)
    else:
        cut_off(mesh, [first], [node for node in mesh.layout["nodes"] if node is not first])
    until("the first gateway covers no lab", lambda: not ask(urls[0]).get("coverage", {}).get("covered"))
    until("the second gateway covers every lab", lambda: ask(urls[1]).get("status") == "complete")
    print("the first gateway says", ask(urls[0]).get("coverage"))

    to, failed = ["--url", ",".join(urls), "--token", mesh.token(0)], []
    with open(printed := Path(scratch, "printed"), "w") as out:
        mesh.spawn([BINARY, "follow", query, "--every", "1", *to], stdout=out)
    for words in (
        ["search", query],
        ["search", query, "--require-complete", "--time-limit", 20],
        ["identify", query, "-o", Path(scratch, "out")],
        ["lookup", PEPTIDE],
    ):
        done = run(*words, *to)
        print(words[0], *words[2:3], "exits with", done.returncode, done.stderr.strip().splitlines()[-1:])
        failed += [words[0]] * (done.returncode != 0)
    with warnings.catch_warnings(action="ignore"):
        answer = spectramesh.Client(urls, mesh.token(0)).search(query)
    print("Python:", answer.coverage)
    failed += ["Python"] * (not answer[0].hits)
    failed += ["follow"] * (not within(20, lambda: PEPTIDE in printed.read_text()))
    print("follow has printed", repr(printed.read_text()))
    need("the second gateway still covers every lab", within(10, lambda: ask(urls[1]).get("status") == "complete"))
print("failed:", failed)
sys.exit(bool(failed))
