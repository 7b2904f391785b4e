"""deposits.md: "A withdrawal also erases its run's files that are set aside".

The release in SPECTRAMESH_OLD leaves replacements of two runs on a node that is down, and withdraws the second run. The mesh is then stopped and
upgraded. The first run must be searched once, and the second not at all. The lab must go on to replace and withdraw runs."""
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from checks.harness.client import call, call_as_seen
from checks.harness.nodes import all_well, paused
from checks.harness.scene import raise_level, staged, start, stop, upgrade_stopped
from checks.harness.spectra import library, peptide_number, spectrum_of
from checks.harness.users import at_node
from checks.harness.verdict import need, until, within

need("SPECTRAMESH_OLD names the binary of 0.3.0", OLD := os.environ.get("SPECTRAMESH_OLD"))

with staged("--labs", 1, "--lab-replicas", 3, binary=OLD) as mesh, ThreadPoolExecutor() as pool:
    nodes = mesh.nodes("lab")

    def send(node, run, spectra, answer, by=call):
        """The sources of the first three begin alike, so `replaces` alone does not tell them apart."""
        sources = f"{run:064}" if run <= 3 else str(run) * 64
        query = f"name={run}.mgf&sources={sources}&revision=3&{answer}"
        body = library(range(10 * run, 10 * run + spectra)).encode()
        status, receipt = by(f"{node['status_url']}/v1/deposits?{query}", mesh.layout["labs"][0]["token"], body, timeout=30)
        print(f"run {run} at {node['name']} with {answer}: {status} {receipt}")
        return status in (200, 201) and receipt

    def files():
        return len(list(Path(nodes[0]["data_dir"], "log").glob("*.deposit")))

    def withdraw(node, receipt):
        need("the withdrawal", mesh.run("withdraw", receipt["digest"], "--yes", "--lab", "lab-0000", "--url", node["status_url"]).returncode == 0)

    def copies(run):
        def complete():
            status, answer = mesh.search([spectrum_of(peptide_number(10 * run))], distinct="spectrum", deadline_ms=3000)
            return status == 200 and answer["status"] == "complete" and answer
        return sum(hit["peptide"] == peptide_number(10 * run) for hit in until("a complete answer", complete)["results"][0]["hits"])

    receipts = {run: until("a receipt", lambda run=run: send(nodes[0], run, 2, "new=true")) for run in range(1, 7)}
    with paused(*mesh.nodes("directory")):  # This only holds the replacements still, so that the crash meets them.
        for run in (1, 2):
            pool.submit(send, nodes[0], run, 3, "replace=known")
        need("the node has both replacements", within(10, lambda: files() == 8, pause=0.001))
        for node in nodes + mesh.nodes("directory"):
            stop(mesh, node)
    # Only the first node has them, as if it had died before it offered them.
    saved = {receipt["digest"] for receipt in receipts.values()}
    for copy in [it for node in nodes[1:] for it in Path(node["data_dir"], "log").glob("*.deposit") if it.stem not in saved]:
        copy.unlink()
    for node in mesh.nodes("directory") + nodes[1:]:
        start(mesh, node)
    all_well(nodes[1:], 60)
    until("the withdrawal", lambda: at_node(mesh, nodes[1], f"/v1/files/{receipts[2]['digest']}", method="DELETE")[0] == 200)

    upgrade_stopped(mesh)
    start(mesh, nodes[0])
    all_well(nodes, 60)
    raise_level(mesh)
    for run, node in ((3, nodes[0]), (4, nodes[1]), (5, nodes[0]), (6, nodes[1])):
        receipts[run] = until("a replacement", lambda run=run, node=node: send(node, run, 3, "replace=known", call_as_seen))
    withdraw(nodes[1], receipts[5])
    withdraw(nodes[0], receipts[6])
    time.sleep(10.5)
    within(30, lambda: copies(1) == 1)
    print("the six runs are searched so often:", found := [copies(run) for run in receipts])
    is_named = within(30, lambda: at_node(mesh, nodes[0], "/v1/deposits")[1].get("set_aside"))
    withdraw(nodes[1], receipts[2])
    is_erased = within(30, lambda: files() == 3)
    print(f"the unfinished replacement is listed as set aside: {bool(is_named)}; a second withdrawal erases it: {bool(is_erased)}")
sys.exit(found != [1, 0, 1, 1, 0, 0] or not is_named or not is_erased)
