"""promises.md: "Five seconds after a fault ends, its labs are covered again." unidentified.md: on a full disk "a withdrawal drops its whole file,
whose other deposits come back once there is room."

Each of eight labs has two small whole runs in one file of its index. One is withdrawn while no file can grow beyond 100 KB. Room comes back 35 s
after the erasure. Sightings must then cover every lab within 5 s, and the probe allows 15. It watches for a minute, or with `long` for 330 s.
With `control` the disks are never full.
"""
import json
import random
import resource
import signal
import sys
import time
from pathlib import Path

from checks.harness.client import call
from checks.harness.nodes import health, metric, until_healthy
from checks.harness.scene import log_of, staged, start, stop
from checks.harness.spectra import entry, peak_lines, random_peaks
from checks.harness.verdict import need, until, within

LABS, rng = 8, random.Random(1)
runs = [[{"precursor_mz": round(rng.uniform(400, 1200), 4), "charge": 2, **random_peaks(rng)} for _ in range(1500)] for _ in range(2)]
with staged("--labs", LABS) as mesh:
    def sighted():
        """The labs that have seen a spectrum of the second run, and why others are missing."""
        status, answer = call(mesh.layout["gateways"][0] + "/v1/sightings", mesh.token(0), json.dumps({"spectra": runs[1][:1]}).encode())
        return ([row["lab"] for row in answer["results"][0]["sightings"]], answer["coverage"]["missing"]) if status == 200 else ([], {})

    def limit_files(size):
        for node in nodes:
            resource.prlimit(node["pid"], resource.RLIMIT_FSIZE, (size, -1))

    stop(mesh, *(nodes := mesh.nodes("lab")))
    for node in nodes:
        start(mesh, node, before=lambda: signal.signal(signal.SIGXFSZ, signal.SIG_IGN))
    until_healthy(*nodes)
    for run in runs:
        body = "".join(f"BEGIN IONS\nPEPMASS={it['precursor_mz']}\nCHARGE=2+\n{peak_lines(it)}END IONS\n" for it in run).encode()
        need("a run is saved", all(mesh.at_lab(lab, "/v1/deposits?name=run.mgf&unidentified=keep", body)[0] == 201 for lab in range(LABS)))
    until("they are merged", lambda: all(len(list(Path(node["data_dir"], "index", "unidentified").iterdir())) == 1 for node in nodes))
    until("the second run is seen", lambda: len(sighted()[0]) == LABS)

    limit_files(-1 if "control" in sys.argv else 100_000)
    need("the first run is withdrawn", all(mesh.at_lab(lab, "/v1/deposits/1", method="DELETE")[0] == 200 for lab in range(LABS)))
    until("it is erased", lambda: all("erased a withdrawn deposit" in log_of(mesh, node) for node in nodes))
    time.sleep(35)
    limit_files(-1)
    mended, took = time.monotonic(), {}

    def are_all_back():
        for lab in sighted()[0]:
            took.setdefault(lab, round(time.monotonic() - mended))
        return len(took) == LABS
    within(330 if "long" in sys.argv else 60, are_all_back)
    print("seconds until a lab was covered:", took, "\nstill missing:", sighted()[1], "\n`status` exits with", mesh.run("status").returncode)
    for lab, node in enumerate(nodes):
        if node["lab"] not in took:
            print(
                node["name"],
                "/healthz:",
                health(node),
                "- to index:",
                metric(node, "unidentified_to_index"),
                "- tries:",
                log_of(mesh, node).count("cannot index or merge"),
            )
            need("the disk takes a deposit", mesh.deposit(lab, entry("PEPTIDEWWK")) == 201)
            print("  after an unrelated deposit, it is covered:", within(10, lambda node=node: node["lab"] in sighted()[0]))
sys.exit(len(took) < LABS or max(took.values()) > 15)
