"""withdrawal.md: "Any upload that has one of the deposit's scans is refused with 409, whatever file, table or flags it comes with."
copies.md: "each node keeps its hashes [...] The lab's other nodes copy them."

One node of a lab of three is down while a library of 8 million spectra is deposited and withdrawn. It comes back. A plain upload of 50 of the withdrawn
entries, unchanged, is then refused by the other two nodes, but saved by this one, and the withdrawn spectra are searched again.
With `control` the library has 7.5 million spectra, whose hashes are just under 128 MiB. It needs 6 GB of memory, 7 GB of disk and about two minutes."""
import sys
import time
from pathlib import Path

from checks.harness.client import call
from checks.harness.nodes import until_healthy
from checks.harness.scene import staged, start, stop
from checks.harness.verdict import need, until

from checks.probes.kits.large_library_kit import first_query, piece, upload

PIECES = 75 if "control" in sys.argv else 80

with staged("--labs", 1, "--lab-replicas", 3) as mesh:
    nodes, lab = mesh.nodes("lab"), mesh.layout["labs"][0]
    urls, token = lab["deposit_urls"], lab["token"]

    def send(url, body):
        """The first status that is final."""
        def final():
            status, reply = call(url + "/v1/deposits?name=part.mgf", token, body)
            return status not in (0, 503) and (status, reply)
        return until("the upload is judged", final, 120)

    def best_hit():
        def covering():
            status, answer = mesh.search([first_query(0)], deadline_ms=5000)
            return status == 200 and answer["status"] == "complete" and answer
        return [(hit["score"], hit["deposit"]) for hit in until("the lab is covered", covering)["results"][0]["hits"] if hit["score"] > 0.99]

    need("the lab takes a deposit", send(urls[0], piece(1000, 50))[0] == 201)
    stop(mesh, nodes[2])
    status, receipt = upload(urls[0], token, range(PIECES))
    need(f"the library is saved: {status} {receipt}", status == 201)
    until("the library is searched", best_hit)
    until("the withdrawal is confirmed", lambda: mesh.at_lab(0, f"/v1/deposits/{receipt['deposit']}", method="DELETE")[0] == 200)
    until("both nodes erase it", lambda: not any(Path(node["data_dir"], "log", receipt["digest"] + ".deposit").exists() for node in nodes[:2]), 300)
    start(mesh, nodes[2])
    until_healthy(nodes[2])
    time.sleep(20)
    need("its hits have stopped", not best_hit())
    print("bytes of hashes at each node:", [sum(file.stat().st_size for file in Path(node["data_dir"]).glob("withdrawn-hashes/*")) for node in nodes])
    statuses = [send(url, piece(0, 50))[0] for url in urls]
    need("new spectra are saved at the node that was down", send(urls[2], piece(1001, 50))[0] == 201)
    time.sleep(10)
    print(f"{receipt['spectra']} spectra withdrawn; 50 of them, sent to each node, got {statuses}; hits of the first (score, deposit): {(hits := best_hit())}")
sys.exit(bool(hits) or statuses != [409] * 3)
