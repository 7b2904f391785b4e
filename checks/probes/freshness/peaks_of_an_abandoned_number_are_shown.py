"""H13. "A number in a receipt or an answer never changes its content", also after a restore. A fault "may cost time, but never a right answer".

A node of three records a file as deposit 2, and is cut off from its peers and the directory before that is published. The directory is restored,
and another file gets a receipt as deposit 2. `GET /v1/peaks` for its hit then gives the peaks of the first file. In the control the cut has healed.
"""
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from checks.harness.client import call
from checks.harness.faults import part
from checks.harness.nodes import all_well, configure, metric, paused
from checks.harness.scene import log_of, staged, start, stop
from checks.harness.spectra import library, peptide_number, spectrum_of
from checks.harness.verdict import need, until, within
from checks.probes.kits.old_disks import back_up, go_back

with ThreadPoolExecutor() as pool, staged("--labs", 1, "--lab-replicas", 3, "--network-faults") as mesh:
    nodes, replicas, token = mesh.nodes("lab"), mesh.nodes("directory"), mesh.layout["labs"][0]["token"]
    send = lambda node, file: (reply := call(node["status_url"] + "/v1/deposits", token, library([file]).encode()))[0] in (200, 201) and reply[1]["deposit"]

    def shown(deposit: int) -> list[int]:
        """The files whose peaks are given for that deposit."""
        status, peaks = call(f"{mesh.layout['gateways'][0]}/v1/peaks?lab=lab-0000&deposit={deposit}&index=0", mesh.token(0))
        fits = lambda file: all(any(abs(mz - own) < 0.01 for own in spectrum_of(peptide_number(file))["mz"]) for mz in peaks["mz"])
        return [file for file in (1, 2, 3) if status == 200 and fits(file)]

    stop(mesh, *nodes)
    for node in nodes:
        configure(node, "peaks_shown_per_hour", 4000)
        start(mesh, node)
    all_well(nodes)
    until("the first deposit's peaks", lambda: send(nodes[0], 1) and shown(1))
    *peers, first = sorted(nodes, key=lambda node: "showed the peaks" in log_of(mesh, node))
    with paused(*replicas):
        time.sleep(0.2)
        back_up(mesh, replicas)

    part(mesh, (nodes, replicas))
    time.sleep(0.3)
    pool.submit(send, first, 2)
    need("a peer has the file", within(5, lambda: any(len([*Path(it["data_dir"], "log").glob("*.deposit")]) == 2 for it in peers), pause=0.02))
    for cuts in ([(nodes, replicas), ([first], peers)], [(peers, replicas), ([first], peers)]):
        time.sleep(0.3)
        part(mesh, *cuts)
    until("the first node has indexed it", lambda: metric(first, "deposits_searchable_through") == 2)
    stop(mesh, *replicas)
    go_back(mesh, replicas)
    part(mesh, ([first], replicas + peers))
    for replica in replicas:
        start(mesh, replica)
    need("another file becomes deposit 2", until("its receipt", lambda: send(peers[0], 3)) == 2)
    if "control" in sys.argv:
        part(mesh)
    time.sleep(11)
    hits = until("its hit", lambda: (reply := mesh.search([spectrum_of(peptide_number(3))]))[0] == 200 and reply[1]["results"][0]["hits"])
    print(f"file 3 has a hit in deposit {hits[0]['deposit']}, and the peaks of that hit are of the files", files := {it for _ in range(10) for it in shown(2)})
sys.exit(bool(files - {3}))
