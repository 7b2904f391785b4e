""""With one node down, a lab of two or three stays covered." docs/reference/promises.md, of a fault at a lab's node: "With replicas, another answers."

One node of a lab of two gets a very thin link, 24 times for 1.5 s, while its peer is idle and well. The gateway is 120 ms away, and gets 40 ordinary
batches a second. The lab must be covered. With `cut`, the node is cut off altogether, and with `control` nothing happens. The verdict rests on timing.
"""
import random
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from checks.harness.faults import cuts, set_faults, slow_links
from checks.harness.scene import staged
from checks.harness.spectra import candidates, queries
from checks.harness.verdict import need, until

RATE, ROUNDS, ROUND, SLOW = 40, 24, 4.5, 1.5
rng, spectra = random.Random(1), queries(400, 1, 20)

with tempfile.TemporaryDirectory() as scratch:
    (wan := Path(scratch, "wan.toml")).write_text("between_regions_ms = [[0, 120], [120, 0]]\nwithin_region_ms = [20, 20]\n")
    with staged("--labs", 2, "--lab-replicas", 2, "--network-faults", "--researchers", 100, "--wan", wan) as mesh, ThreadPoolExecutor(100) as pool:
        until("a receipt", lambda: mesh.deposit(1, candidates(300)) == 201)
        time.sleep(4)

        def ask(batch, researcher):
            status, answer = mesh.search(batch, researcher)
            return answer["coverage"]["missing"].get("lab-0001", "covered") if status == 200 else f"status {status}"

        began, asked, was_slow = time.time(), [], False
        for number in range(int(RATE * ROUND * ROUNDS)):
            time.sleep(max(0, began + number / RATE - time.time()))
            turn, into = divmod(number / RATE, ROUND)
            if was_slow != (was_slow := into < SLOW and "control" not in sys.argv):
                node = [mesh.nodes("lab")[2 + int(turn) % 2]]
                set_faults(mesh, "" if not was_slow else cuts(node, ["*"]) if "cut" in sys.argv else slow_links(node, 0.05))
            asked.append(pool.submit(ask, rng.sample(spectra, rng.choices([1, 5, 20, 60], [35, 35, 20, 10])[0]), number % 100))
        outcomes = Counter(each.result() for each in asked)

missing = sum(count for outcome, count in outcomes.items() if outcome != "covered")
need("most batches cover the lab", missing < len(asked) / 2)
print("broken:" if missing > 2 else "holds:", dict(outcomes))
sys.exit(missing > 2)
