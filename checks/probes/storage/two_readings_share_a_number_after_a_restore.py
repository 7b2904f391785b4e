"""GEN-3: "Never lose data that was confirmed as saved." SAVE-4: "A number in a receipt or an answer never changes its content", also after a restore.
BRIEF-3: "Its top k equals the exact top k over those labs' spectra."

Two readings of one run reach different nodes of a lab of three during a partition. The first node records its reading, and its peers do not hear
of that. The directory is restored, and the peers record the other reading under the same number, with a receipt. No lab's disk goes back.
Meanwhile the first node is `cut_off`, or `dead`. Once it is back, every node must list and search the reading that has the receipt.
With `control`, the directory only restarts.
"""
import shutil
import socket
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from checks.harness.client import call
from checks.harness.faults import part
from checks.harness.folders import copy_folder
from checks.harness.nodes import all_well
from checks.harness.ports import split
from checks.harness.scene import staged, stop
from checks.harness.spectra import library, peptide_number, spectrum_of
from checks.harness.verdict import need, until, within
from checks.harness.wire import message

is_control = "control" in sys.argv
PATH = f"/v1/deposits?name=run.mgf&sources={'5a' * 32}&revision=3&new=true"
READINGS = {2: [0, 1], 3: [2, 3, 4]}  # By their counts of spectra.


def is_broken(scene, mesh, pool):
    nodes, replicas, token = mesh.nodes("lab"), mesh.nodes("directory"), mesh.layout["labs"][0]["token"]
    first, *peers = nodes
    sizes = lambda: [[path.stat().st_size for path in Path(node["data_dir"], "log").glob("*.deposit")] for node in nodes]
    listed = lambda node: (reply := call(node["status_url"] + "/v1/deposits?confirmed=true", token))[0] == 200 and reply[1]["deposits"]
    send_other = lambda: (reply := call(peers[0]["status_url"] + PATH, token, library(READINGS[3]).encode()))[0] in (200, 201) and reply[1]
    time.sleep(2)
    copy_folder(replicas[0]["data_dir"], mesh.folder / "backup")

    upload, request = socket.create_connection(split(first["status_url"].removeprefix("http://"))), message("POST", PATH, token, library(READINGS[2]).encode())
    upload.sendall(request[:-1])
    time.sleep(0.5)
    part(mesh, (nodes, replicas), ([first], peers))
    time.sleep(0.2)
    upload.sendall(request[-1:])
    pool.submit(send_other)
    need("each node has a reading", within(10, lambda: all(sizes()), pause=0.02))
    for cuts, seconds in (([(nodes, replicas)], 1.5), ([(nodes, replicas), ([first], peers)], 0.2), ([(peers, replicas), ([first], peers)], 0)):
        part(mesh, *cuts)
        time.sleep(seconds)
    need("the first node records its reading", within(30, lambda: any(b"deposit 1 " in path.read_bytes() for path in Path(first["data_dir"]).glob("ledger"))))
    time.sleep(2)
    part(mesh, (peers, replicas), ([first], ["*"]))
    time.sleep(0.2)
    stop(mesh, *replicas, *[first] * (scene == "dead"))
    for replica in replicas * (not is_control):
        shutil.rmtree(replica["data_dir"])
        copy_folder(mesh.folder / "backup", replica["data_dir"])
    part(mesh, ([first], ["*"]))
    for node in replicas:
        mesh.restart(node)
    receipt = is_control or until("a receipt for the other reading", send_other, 40)
    print(f"{scene}: the receipt is for {is_control or receipt['spectra']} spectra, and the nodes' files have {sizes()} bytes" if not is_control else scene)
    part(mesh)
    if scene == "dead":
        mesh.restart(first)
    time.sleep(12)
    all_well(nodes, 60)
    rows = [until("a list", lambda node=node: listed(node)) for node in nodes]
    owed = READINGS[rows[1][0]["spectra"] if is_control else receipt["spectra"]]
    print(f"  once all are well, deposit 1 is listed with {[each[0]['spectra'] for each in rows]} spectra, and the files have {sizes()} bytes")

    def found():
        """The spectra that deposit 1 matches."""
        status, answer = mesh.search([spectrum_of(peptide_number(number)) for number in range(5)], min_score=0.99, deadline_ms=3000)
        matches = lambda result: any(hit["deposit"] == 1 for hit in result["hits"])
        return status == 200 and answer["status"] == "complete" and [[number for number, result in enumerate(answer["results"]) if matches(result)]]

    is_wrong = any(each[0]["spectra"] != len(owed) for each in rows)
    for alone in (peers[0], first):
        part(mesh, ([node for node in nodes if node is not alone], mesh.nodes("aggregator")))
        time.sleep(6)
        (numbers,) = until("a complete answer", found)
        print(f"  a complete answer through {alone['name']} has hits for spectra {numbers}, and {owed} are right")
        is_wrong |= numbers != owed
    return is_wrong


broken = []
for scene in [each for each in ("cut_off", "dead") if each in sys.argv] or ("cut_off", "dead"):
    with ThreadPoolExecutor() as pool, staged("--labs", 1, "--lab-replicas", 3, "--network-faults") as mesh:
        broken += [scene] * is_broken(scene, mesh, pool)
print("broken:" if broken else "holds", *broken)
sys.exit(bool(broken))
