"""promises.md, what a fault costs: "A lab's node. With replicas, another answers."
This is the scene of node_in_one_region_stalls.py, with six times as many stops. It shows best on a busy machine."""
import os
import signal
import tempfile
import threading
import time
from collections import Counter

from checks.harness.nodes import all_well, setting
from checks.harness.scene import reconfigure
from checks.harness.verdict import judge
from checks.probes.kits.tree_kit import filled


def another_node_answers():
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as profile:
        print("between_regions_ms = [[0, 20], [20, 0]]", file=profile, flush=True)
        with filled("--labs", 2, "--lab-replicas", 3, "--wan", profile.name) as mesh:
            (single, *others), outcomes = mesh.named("lab-0000"), []
            for node in others:
                reconfigure(mesh, node, leaves=setting(mesh.named("lab-0001")[0], "leaves"))
            all_well(others, timeout=3)
            search = lambda: outcomes.append(mesh.ask("PEPTIDEWWK", deadline_ms=3000)[1]["missing"].get("lab-0000"))
            for _ in range(24):
                time.sleep(3)
                os.kill(single["pid"], signal.SIGSTOP)
                searches = [threading.Timer(n / 40, search) for n in range(40)]
                for one in searches:
                    one.start()
                for one in searches:
                    one.join()
                os.kill(single["pid"], signal.SIGCONT)
            return any(outcomes) and f"answers lacked the lab: {dict(Counter(filter(None, outcomes)))}"


judge(another_node_answers)
