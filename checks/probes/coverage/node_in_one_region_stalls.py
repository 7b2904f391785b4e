"""promises.md, what a fault costs: "A lab's node. With replicas, another answers." One of a lab's three nodes dials the leaves of one region, and the other two those
of another. The single node is stopped while batches come, several times over. The batches that it was asked must go to the other region, as they go to another node
in the control, where all three dial one region."""
import json, os, re, signal, sys, tempfile, threading, time
from collections import Counter
from pathlib import Path

from checks.harness.client import call
from checks.harness.scene import staged
from checks.harness.spectra import PEAKS, PRECURSORS, entry
from checks.harness.verdict import unstaged, until

LEAVES = re.compile(r"^leaves = \[.*?\]", re.M | re.S)
BODY = json.dumps({"spectra": [{"precursor_mz": PRECURSORS["LVNELTEFAK"], "charge": 2, **PEAKS}], "deadline_ms": 3000}).encode()
STOPS = 4


def scene(moved):
    """The nodes in `moved` dial the other region. Returns how many answers lacked the lab."""
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as profile:
        print("between_regions_ms = [[0, 20], [20, 0]]", file=profile, flush=True)
        with staged("--labs", 2, "--lab-replicas", 3, "--wan", profile.name) as mesh:
            nodes = {node["name"]: node for node in mesh.layout["nodes"]}
            config = lambda name: next(Path(word) for word in nodes[name]["argv"] if word.endswith(".toml"))
            for name in moved:
                config(name).write_text(LEAVES.sub(LEAVES.search(config("lab-0001").read_text())[0], config(name).read_text()))
                mesh.kill(nodes[name])
                time.sleep(0.5)
                mesh.restart(nodes[name])
            lab, outcomes = mesh.layout["labs"][0], Counter()
            until("a deposit is taken", lambda: call(lab["deposit_urls"][1] + "/v1/deposits?name=run.mgf", lab["token"], entry("LVNELTEFAK"))[0] in (200, 201))
            until("it is searched", lambda: mesh.ask("LVNELTEFAK")[0])
            until("every node is well", lambda: all(call(url + "/healthz")[0] == 200 for url in lab["deposit_urls"]))

            def search(gateway):
                status, answer = call(gateway + "/v1/search", mesh.token(0), BODY)
                outcomes[answer["coverage"]["missing"].get("lab-0000", "covered") if status == 200 else status] += 1
            for _ in range(STOPS):
                time.sleep(3)
                os.kill(nodes["lab-0000"]["pid"], signal.SIGSTOP)
                searches = [threading.Timer(n / 40, search, [gateway]) for n, gateway in enumerate(mesh.layout["gateways"] * 20)]
                [one.start() for one in searches], [one.join() for one in searches]
                os.kill(nodes["lab-0000"]["pid"], signal.SIGCONT)
            print(f"{moved} dial the other region:" if moved else "all nodes dial one region:", dict(outcomes), flush=True)
            return outcomes.total() - outcomes["covered"]


if scene([]):
    unstaged("the lab was missing in the control too")
sys.exit(scene(["lab-0000-1", "lab-0000-2"]) > 0)
