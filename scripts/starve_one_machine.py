"""Starves one machine of a mesh, and gives the share of good batches for each variant of its labs.

Eight large labs and their two leaves get the first --cores of this process's cores. Every other spell of 5 s, they are
stopped for the share --starve of the time. The other regions have tiny labs, which give each batch its first wave.

    python3 -m scripts.starve_one_machine --dir DIR --rates 140,160 OLD:0 NEW:0 NEW:5

A variant is a binary and a niceness for those labs. The last binary runs the other nodes and the load.
"""

import argparse
import json
import os
import random
import signal
import subprocess
import threading
import time
from pathlib import Path

from checks.harness.nodes import Node, all_well
from checks.harness.scene import Scene, staged, start, stop

REGION, SPELL, WARM_UP = 7, 5, 3
MILLIONS = [5.8, 7.8, 10.4, 13.9, 18.6, 24.8, 33.2, 45.5]
SIZES = ",".join(str(int(MILLIONS[lab // 8] * 1e6)) if lab % 8 == REGION else "2000" for lab in range(64))
MESH = ["--labs", 64, "--lab-sizes", SIZES, "--mass-slice", 0.01, "--wan", "global", "--researchers", 1500, "--guarded",
        "--set", "lab.daily_budget=1000000000", "--set", "all.tick_ms=40", "--set", "gateway.threads=1"]
LOAD = ["--mean-batch", 200, "--min-score", 0.3, "--no-stalls", "--no-deposits", "--distinct-batches", 300, "--check", 10, "--warm-up", WARM_UP]


def pin(node: Node, cores: list[int]) -> None:
    subprocess.run(["taskset", "-apc", ",".join(map(str, cores)), str(node["pid"])], capture_output=True, check=False)


def cpu_seconds(nodes: list[Node]) -> float:
    stats = (Path(f"/proc/{node['pid']}/stat").read_text().rsplit(")")[-1].split() for node in nodes)
    return sum(int(stat[11]) + int(stat[12]) for stat in stats) / os.sysconf("SC_CLK_TCK")


def starve(nodes: list[Node], share: float, done: threading.Event, samples: list[tuple[float, float]]) -> None:
    """Also samples the nodes' CPU time."""
    draw, began = random.Random(1), time.monotonic()
    while not done.wait(draw.uniform(0.01, 0.07) * (1 - share) / share):
        if not samples or time.monotonic() > samples[-1][0] + 1:
            samples.append((time.monotonic(), cpu_seconds(nodes)))
        if (time.monotonic() - began) // SPELL % 2:
            for how, lasts in (signal.SIGSTOP, draw.uniform(0.01, 0.07)), (signal.SIGCONT, 0):
                for node in nodes:
                    os.kill(node["pid"], how)
                time.sleep(lasts)


def restart(mesh: Scene, labs: list[Node], variant: str, cores: list[int]) -> None:
    binary, niceness = variant.split(":")

    def prepare() -> None:
        os.sched_setaffinity(0, cores)
        os.nice(int(niceness))

    stop(mesh, *labs)
    for lab in labs:
        lab["argv"][0] = os.path.abspath(binary)
        start(mesh, lab, before=prepare)
    (mesh.folder / "mesh.json").write_text(json.dumps(mesh.layout))
    all_well(labs, 60)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("variants", nargs="+", metavar="BINARY:NICENESS")
    parser.add_argument("--dir", type=Path, required=True, help="the mesh's folder, which a later run resumes")
    parser.add_argument("--rates", default="150", help="batches of 200 a second, each tried with every variant")
    parser.add_argument("--cores", type=int, default=4)
    parser.add_argument("--starve", type=float, default=0.45)
    parser.add_argument("--seconds", type=int, default=20)
    options, cores = parser.parse_args(), sorted(os.sched_getaffinity(0))
    binary, own, others = os.path.abspath(options.variants[-1].split(":")[0]), cores[:options.cores], cores[options.cores:]
    with staged(*MESH, folder=options.dir, binary=binary) as mesh:
        labs, leaves = mesh.nodes("lab")[REGION::8], mesh.named(f"leaf-{REGION}-")
        for node in mesh.layout["nodes"]:
            pin(node, own if node in leaves else others)
        os.sched_setaffinity(0, others)
        for rate in options.rates.split(","):
            for variant in options.variants:
                restart(mesh, labs, variant, own)
                done, samples = threading.Event(), list[tuple[float, float]]()
                (starver := threading.Thread(target=starve, args=(labs + leaves, options.starve, done, samples))).start()
                load = [binary, "bench", "mesh", "--json", "--mesh", mesh.folder, "--batches-per-s", rate, "--seconds", options.seconds, *LOAD]
                try:
                    output = subprocess.run([*map(str, load)], capture_output=True, text=True, check=False)
                finally:
                    done.set()
                    starver.join()
                report = json.loads(output.stdout.splitlines()[-1])
                (first, before), (last, after) = samples[-options.seconds + WARM_UP], samples[-WARM_UP]
                print(f"{rate} a second, {variant}: {report['good_share']:.1%} good, {report['refused_share']:.1%} refused, {report['p50_ms']} and "
                      f"{report['p99_ms']} ms, {(after - before) / (last - first) / len(own):.0%} busy, {report['wrong']} wrong", flush=True)


if __name__ == "__main__":
    main()
