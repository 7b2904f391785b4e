"""promises.md, what a fault costs: "A lab's node. With replicas, another answers." A lab has three nodes, and one of them dials the leaves of another region.
Either site then loses the directory and its peers, and the other takes a deposit. A gateway never asks a second region for a lab that is `behind`,
and the node that is behind goes on offering itself first, so the lab is missing although two healthy nodes hold everything."""
import json, re, sys, time
from collections import Counter
from pathlib import Path

from checks.harness.client import call
from checks.harness.faults import set_faults
from checks.harness.scene import staged
from checks.harness.spectra import PEAKS, PRECURSORS, entry
from checks.harness.verdict import unstaged, until
import tempfile

LEAVES = re.compile(r"^leaves = \[.*?\]", re.M | re.S)


def scene(moved, regions_apart):
    """Node 0 is cut off. The nodes in `moved` dial the other region. Returns what became of the lab in 20 searches."""
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as profile:
        print("between_regions_ms = [[0, 20], [20, 0]]", file=profile, flush=True)
        with staged("--labs", 2, "--lab-replicas", 3, "--wan", profile.name, "--network-faults") as mesh:
            nodes = {node["name"]: node for node in mesh.layout["nodes"]}
            config = lambda name: next(Path(word) for word in nodes[name]["argv"] if word.endswith(".toml"))
            for name in moved if regions_apart else []:
                config(name).write_text(LEAVES.sub(LEAVES.search(config("lab-0001").read_text())[0], config(name).read_text()))
                mesh.kill(nodes[name])
                time.sleep(0.5)
                mesh.restart(nodes[name])
            lab = mesh.layout["labs"][0]
            deposit = lambda body: call(lab["deposit_urls"][1] + "/v1/deposits?name=run.mgf", lab["token"], body)[0] in (200, 201)
            until("a deposit is taken", lambda: deposit(entry("LVNELTEFAK")))
            until("it is searched", lambda: mesh.ask("LVNELTEFAK")[0])
            until("every node is well", lambda: all(call(url + "/healthz")[0] == 200 for url in lab["deposit_urls"]))
            others = json.dumps(["lab-0000-1", "lab-0000-2", "directory-0", "directory-1", "directory-2"])
            set_faults(mesh, f'[[cuts]]\nfrom = ["lab-0000"]\nto = {others}\n[[cuts]]\nfrom = {others}\nto = ["lab-0000"]\n')
            time.sleep(0.5)
            until("the other two nodes take a deposit", lambda: deposit(entry("VLNELTEFAK", 582.3190)))
            time.sleep(10)
            outcomes = Counter()
            for gateway in mesh.layout["gateways"] * 10:
                body = json.dumps({"spectra": [{"precursor_mz": PRECURSORS["LVNELTEFAK"], "charge": 2, **PEAKS}]}).encode()
                status, answer = call(gateway + "/v1/search", mesh.token(0), body)
                outcomes[answer["coverage"]["missing"].get("lab-0000", "covered") if status == 200 else status] += 1
                time.sleep(0.2)
            print(f"{moved} dial the other region:" if regions_apart else "all nodes dial one region:", dict(outcomes), flush=True)
            return outcomes["covered"] / sum(outcomes.values())


if scene([], False) < 0.9:
    unstaged("the lab was missing in the control too")
sys.exit(min(scene(moved, True) for moved in (["lab-0000"], ["lab-0000-1", "lab-0000-2"])) < 0.9)
