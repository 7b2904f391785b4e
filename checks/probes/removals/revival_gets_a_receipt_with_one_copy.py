"""SAVE-1: "A receipt comes only after the deposit and its number are synced at the lab, on two nodes if it has several." GEN-3.

Two nodes of three are upgraded, and one of them withdraws a run. The curator publishes a new reading with `replace=1` at the node of 0.3.0, while the
directory stalls for 11 s. After the receipt, that node loses its disk. The deposit must survive. With `control` the node of 0.3.0 makes the withdrawal."""
import os
import random
import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from checks.harness.client import call
from checks.harness.machine import BINARY
from checks.harness.nodes import all_well, paused
from checks.harness.replaced_run import command
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import mgf, peptide_number
from checks.harness.verdict import need, unstaged, until, within

sys.excepthook = lambda *error: unstaged(repr(error[1]))
files = lambda node: len(list(Path(node["data_dir"], "log").glob("*.deposit")))
noise = lambda: "".join(f"{200 + 9 * (nth + random.random()):.3f} {random.randint(50, 100)}\n" for nth in range(50)) + "END IONS"
library = lambda size: "".join(mgf(it, SEQ=it).replace("END IONS", noise()) for it in map(peptide_number, range(1, size + 1))).encode()
LARGE = library(40_000)


def send(mesh, node, body, answer):
    url = f"{node['status_url']}/v1/deposits?name=run.mgf&sources={'7' * 64}&revision=3&{answer}"
    print(answer, reply := call(url, mesh.layout["labs"][0]["token"], body, timeout=30))
    return reply[0] in (200, 201)


need("SPECTRAMESH_OLD names the binary of 0.3.0", OLD := os.environ.get("SPECTRAMESH_OLD"))
with staged("--labs", 1, "--lab-replicas", 3, binary=OLD) as mesh:
    *new, old = nodes = mesh.nodes("lab")
    until("the first deposit", lambda: send(mesh, old, library(5), "new=true"))
    for node in new:
        stop(mesh, node)
        node["argv"][0] = str(BINARY)
        start(mesh, node)
        all_well([node], 60)
    need("the withdrawal", command(mesh, "withdraw", 1, "--yes", "--url", (old if "control" in sys.argv else new[0])["status_url"]))
    need("the file is erased", within(15, lambda: not any(map(files, nodes))))
    time.sleep(2)
    with paused(*mesh.nodes("directory")):
        sending = ThreadPoolExecutor().submit(lambda: any(send(mesh, old, LARGE, "replace=1") for _ in range(8)))
        need("all nodes get the revival", within(20, lambda: all(map(files, nodes)), pause=0.01))
        within(12, lambda: not any(map(files, new)), pause=0.01)
    need("the revival gets a receipt", sending.result())
    stop(mesh, old)
    print("copies at the receipt:", [*map(files, nodes)])
    shutil.rmtree(old["data_dir"])
    start(mesh, old)
    is_kept = within(15, lambda: any(map(files, nodes)))
    print("copies in the end:", [*map(files, nodes)], call(f"{new[0]['status_url']}/v1/deposits", mesh.layout["labs"][0]["token"]))
sys.exit(not is_kept)
