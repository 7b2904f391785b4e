"""sizing.md: "Unidentified spectra stay on the disk, and take under a byte of memory each", and a node keeps a reserve for its searches. limits.md: "No single
client can stop a gateway, a lab or the registrar for the others". MEM-2: "A lab stays within its tightest limit". LIV-6: "No node ends by itself".

A lab with 1 GiB, as sizing.md advises, holds a million unidentified scans of one background ion, in 20 runs. A researcher asks for the sightings of
one such scan, with the default options and a long deadline, and then three do so at once.
The lab keeps every pair of peaks of every candidate in memory, and dies.
With `control` the million scans have precursors of their own. The kernel refuses allocations beyond the limit."""
import json
import resource
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from checks.harness.client import call
from checks.harness.nodes import until_healthy
from checks.harness.processes import is_gone, memory_mb
from checks.harness.scene import crash, staged, start
from checks.harness.verdict import need, until

RUNS, SCANS, LIMIT = 20, 50_000, 1 << 30
MZ = np.linspace(160, 990, 50).round(1)
FORM = b"BEGIN IONS\nPEPMASS=@@@.12\nCHARGE=1+\n" + b"".join(b"%.1f0# 5###\n" % mz for mz in MZ) + b"END IONS\n"
QUERY = {"precursor_mz": 445.12, "charge": 1, "mz": MZ.tolist(), "intensity": [5500] * 50}


def run(seed):
    rng, form = np.random.default_rng(seed), np.frombuffer(FORM, np.uint8)
    text, digits, masses = np.tile(form, (SCANS, 1)), np.flatnonzero(form == ord("#")), np.flatnonzero(form == ord("@"))
    text[:, digits] = rng.integers(ord("0"), ord("9") + 1, (SCANS, len(digits)), np.uint8)
    text[:, masses] = rng.integers(ord("3"), ord("9") + 1, (SCANS, 3), np.uint8) if "control" in sys.argv else np.frombuffer(b"445", np.uint8)
    return text.tobytes()


with staged("--labs", 1) as mesh:
    node = mesh.node("lab-0000")
    crash(mesh, node)
    start(mesh, node, before=lambda: resource.setrlimit(resource.RLIMIT_DATA, (LIMIT, LIMIT)))
    until_healthy(node)
    for seed in range(RUNS):
        until("a run is saved", lambda seed=seed: mesh.at_lab(0, f"/v1/deposits?name=run{seed}.mgf&unidentified=keep", run(seed))[0] in (200, 201))
    time.sleep(15)
    print(f"before: {memory_mb(node['pid'])} MiB resident, and {memory_mb(node['pid'], 'VmHWM')} at the most")

    def seen(researcher):
        status, answer = call(
            mesh.layout["gateways"][0] + "/v1/sightings", mesh.token(researcher), json.dumps({"spectra": [QUERY], "deadline_ms": 60_000}).encode(), timeout=70
        )
        return status == 200 and ([row["spectra"] for row in answer["results"][0]["sightings"]] or answer["coverage"]["missing"])

    print("one researcher:", first := seen(0), f"; {memory_mb(node['pid'], 'VmHWM')} MiB at the most")
    with ThreadPoolExecutor(3) as researchers:
        print("three at once:", list(researchers.map(seen, range(3))), f"; {memory_mb(node['pid'], 'VmHWM')} MiB at the most")
    time.sleep(1)
    if has_died := is_gone(node["pid"]):
        print("the node has died")
    need("the scans are counted", has_died or isinstance(first, list))
sys.exit(has_died)
