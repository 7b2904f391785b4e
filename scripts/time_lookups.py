#!/usr/bin/env python3
"""What does a look-up of 2,000 sequences cost a lab, and how long does it take?

    spectramesh up --dir MESH --labs 1 --lab-sizes 20000000 --guarded
    scripts/time_lookups.py MESH HITS.json      # from `spectramesh search QUERIES -o HITS.json`

The held sequences are those of the hits, and the absent ones are the same with another residue. The processor time is
that of the first lab's process, on Linux. journal/lookups.md has the results.
"""
import json
import pathlib
import random
import re
import statistics
import sys
import time
import urllib.request

SEQUENCES, ROUNDS = 2000, 20


def lab_seconds(pid: int) -> float:
    return sum(int((task / "schedstat").read_text().split()[0]) for task in pathlib.Path(f"/proc/{pid}/task").iterdir()) / 1e9


def main() -> None:
    mesh = json.loads((pathlib.Path(sys.argv[1]) / "mesh.json").read_text())
    pid = next(node["pid"] for node in mesh["nodes"] if node["role"] == "lab")
    results = json.loads(pathlib.Path(sys.argv[2]).read_text())["results"]
    held = sorted({re.sub(r"\[[^]]*\]|[^A-Z]", "", hit["peptide"]) for result in results for hit in result["hits"]})
    headers = {"Authorization": f"Bearer {mesh['researchers'][0]['token']}"}
    pick = random.Random(1)
    for name, sequences, rounds in [("first", held, 1), ("held", held, ROUNDS), ("absent", [f"W{each}" for each in held], ROUNDS)]:
        waits, before, complete, forms = [], lab_seconds(pid), 0, 0
        for _ in range(rounds):
            body = json.dumps({"sequences": pick.sample(sequences, SEQUENCES), "deadline_ms": 20_000}).encode()
            began = time.monotonic()
            with urllib.request.urlopen(urllib.request.Request(f"{mesh['gateways'][0]}/v1/peptides", body, headers)) as response:
                text = response.read()
            waits.append(1000 * (time.monotonic() - began))
            answer = json.loads(text)
            complete += answer["status"] == "complete"
            forms += sum(len(lab["forms"]) for result in answer["results"] for lab in result["labs"])
        lab_ms = 1000 * (lab_seconds(pid) - before) / rounds
        print(f"{name}: {complete} of {rounds} complete, {forms // rounds} forms, lab {lab_ms:.1f} ms, "
              f"median wait {statistics.median(waits):.0f} ms, longest {max(waits):.0f} ms")


if __name__ == "__main__":
    main()
