"""python3 -m checks.audit.removals: plays each case on a mesh of its own, several side by side."""

import argparse
import json
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .. import record
from ..faults import Faults
from ..load import Load
from ..mesh import Mesh
from . import administrator, at_random, curator, numbers  # noqa: F401 (they register the cases)
from .check import judge
from .stage import CASES, LAB, LABS, Stage


def play(options, name):
    (steps, nodes, idle, flags), folder = CASES[name], options.dir.resolve() / name
    folder.mkdir(parents=True)
    mesh = Mesh(options.binary.resolve(), folder, ["--labs", str(len(LABS)), "--researchers", "8", "--network-faults",
                                                   "--lab-replicas", str(nodes), "--wan", options.wan, *flags])
    notes = record.Record(folder / "record.jsonl")
    try:
        load = Load(mesh, notes, options.seed, LABS)
        first_slot, stage = load.slot(), Stage(Faults(mesh, load, notes, options.seed), options.seed)
        stage.begin(idle)
        steps(stage)
        load.stop()
        time.sleep(3)
        if record.read([folder / "record.jsonl"]).get("departure"):
            del mesh.labs[LAB]
        load.take_stock(first_slot)
    finally:
        mesh.stop()
    return report(name, record.read([folder / "record.jsonl"]))


def report(name, events):
    (found, steps), shown = judge(events), Counter()
    lines = []
    for promise, second, what in found:
        shown[promise] += 1
        if shown[promise] <= 2:
            lines.append((second, f"VIOLATION {promise}: {what}"))
    for second, what in sorted(lines + steps, key=lambda line: line[0]) if found else ():
        print(f"  {second:6} {what}")
    print(json.dumps({"case": name, "batches": len(events["search"]), "witnessed": len(events["witness"]), "violations": shown,
                      **({"from_to_s": [min(each[1] for each in found), max(each[1] for each in found)]} if found else {})}))
    return bool(found)


def play_apart(options, name):
    outcome = subprocess.run([sys.executable, "-m", __package__, "--binary", options.binary, "--dir", options.dir,
                              "--seed", str(options.seed), "--wan", options.wan, name],
                             stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    print(outcome.stdout, end="", flush=True)
    return outcome.returncode


def main():
    parser = argparse.ArgumentParser(prog="python3 -m checks.audit.removals")
    parser.add_argument("--binary", type=Path, default=Path("target/release/spectramesh"))
    parser.add_argument("--dir", type=Path, required=True)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--wan", default="lan")
    parser.add_argument("--at-once", type=int, default=10)
    parser.add_argument("cases", nargs="*", help=f"all, unless some are named: {', '.join(CASES)}")
    options = parser.parse_args()
    names = options.cases or list(CASES)
    if len(names) == 1:
        sys.exit(play(options, names[0]))
    with ThreadPoolExecutor(options.at_once) as pool:
        failed = [name for name, status in zip(names, pool.map(lambda name: play_apart(options, name), names)) if status]
    print(json.dumps({"cases": len(names), "failed": failed}))
    sys.exit(bool(failed))


main()
