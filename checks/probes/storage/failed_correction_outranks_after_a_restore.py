"""contexts/mod.rs: "a change that reached only one disk can never outrank a later one that is confirmed."

ONE correction fails with 503 at a node of three, which then stays down. The directory is restored from a backup that is older than some restart of a lab's
node. The curator corrects the deposit at another node, and gets 200. That must stay when the first node returns. With `control` the directory only
restarts."""
import json
import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from checks.harness.faults import cut_off, set_faults
from checks.harness.folders import copy_folder
from checks.harness.nodes import all_well, paused
from checks.harness.scene import staged, stop
from checks.harness.spectra import library, peptide_number, spectrum_of
from checks.harness.users import at_node, listed
from checks.harness.verdict import need, until, within

with staged("--labs", 1, "--lab-replicas", 3, "--network-faults") as mesh, ThreadPoolExecutor() as pool:
    (first, *others), replicas = mesh.nodes("lab"), mesh.nodes("directory")

    def correct(node, **context):
        return at_node(mesh, node, "/v1/deposits/1/context", json.dumps(context).encode(), "PUT")[0]

    def shown():
        look = lambda: (mesh.search([spectrum_of(peptide_number(1))], where={"tissue": ["plasma", "serum"]}, deadline_ms=3000)[1] or {}).get("deposits")
        return until("a hit has a context", look)["lab-0000"]["1"]

    until("the deposit", lambda: mesh.at_lab(0, "/v1/deposits?name=a.mgf&tissue=plasma", library([1]).encode())[0] in (200, 201))
    until("every node has it", lambda: all((rows := listed(mesh, node=nth)) and rows[0].get("context") for nth in range(3)))
    time.sleep(1)
    copy_folder(replicas[0]["data_dir"], mesh.folder / "backup")
    stop(mesh, others[1])
    mesh.restart(others[1])
    all_well(others)
    time.sleep(2)
    with paused(*replicas):
        failing = pool.submit(correct, first, tissue="plasma", disease="Ebola")
        time.sleep(0.2)
        cut_off(mesh, [first], others)
        time.sleep(0.6)
    need("the correction fails", failing.result() == 503)
    stop(mesh, first, *replicas)
    for node in replicas:
        if "control" not in sys.argv:
            shutil.rmtree(node["data_dir"])
            copy_folder(mesh.folder / "backup", node["data_dir"])
        mesh.restart(node)
    until("the later correction is confirmed", lambda: correct(others[0], tissue="serum") == 200)
    until("it is in force", lambda: shown() == {"tissue": "serum"})
    set_faults(mesh)
    mesh.restart(first)
    all_well([first])
    is_undone = within(4, lambda: shown() != {"tissue": "serum"})
    print("after the first node has returned, a hit shows", shown(), "and the nodes list", [listed(mesh, node=nth)[0].get("context") for nth in range(3)])
sys.exit(is_undone)
