"""Times deposits, withdrawals, restarts and `identify` in idle meshes on the simulated `global` network.

    cargo run --release --example write_library -- 500000 1 > library.mgf
    SPECTRAMESH=target/release/spectramesh python3 -m scripts.time_operations library.mgf

There is one mesh whose labs have one node each, and one whose labs have three. Each line gives the median in seconds, and then the
range or every time. The large deposit is the library, and the run to identify is its first spectra.
"""

import argparse
import itertools
import json
import statistics
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from checks.harness.nodes import Node, all_well, is_well, leader_of
from checks.harness.scene import Scene, crash, staged, stop
from checks.harness.spectra import library, queries
from checks.harness.users import await_complete, await_count, listed
from checks.harness.verdict import need, within

SMALL_SPECTRA = 100
SMALL_DEPOSITS_PER_LAB = 2
small_files = (library(range(first, first + SMALL_SPECTRA)).encode() for first in itertools.count(0, SMALL_SPECTRA))


def report(what: str, times: Sequence[float]) -> None:
    spread = " ".join(f"{each:.3f}" for each in times) if len(times) <= 3 else f"{min(times):.3f} to {max(times):.3f}"
    print(f"{what}: {statistics.median(times):.3f}" + (f" ({spread})" if len(times) > 1 else ""), flush=True)


def seconds_until(test: Callable[[], object]) -> float:
    began = time.monotonic()
    need(f"{test} holds within a minute", within(60, test, pause=0.02))
    return time.monotonic() - began


def time_small_changes(mesh: Scene) -> None:
    """One request at a time, and none is sent again."""
    def send(times: list[float], lab: int, path: str, body: bytes | None, method: str) -> int:
        began = time.monotonic()
        status, reply = mesh.at_lab(lab, path, body, method)
        times.append(time.monotonic() - began)
        need(f"{method} {path} gave {status}: {reply}", status in (200, 201))
        return int(reply["deposit"])

    deposits: list[float] = []
    withdrawals: list[float] = []
    latest = {}
    for turn, lab in itertools.product(range(SMALL_DEPOSITS_PER_LAB), range(len(mesh.layout["labs"]))):
        latest[lab] = send(deposits, lab, f"/v1/deposits?name=small-{turn}.mgf", next(small_files), "POST")
    for lab, number in latest.items():
        send(withdrawals, lab, f"/v1/deposits/{number}", None, "DELETE")
    report("small deposit", deposits)
    report("withdrawal", withdrawals)


def time_command(mesh: Scene, what: str, *arguments: object) -> str:
    began = time.monotonic()
    done = mesh.run(*arguments)
    need(f"{what}: {done.stderr}", done.returncode == 0)
    report(what, [time.monotonic() - began])
    return done.stdout


def time_identify(mesh: Scene, large: Path, spectra: int) -> None:
    run = mesh.folder / "run.mgf"
    with large.open() as lines, run.open("w") as out:
        for line in lines:
            if not line.startswith("SEQ="):
                out.write(line)
            if line.startswith("END IONS") and not (spectra := spectra - 1):
                break
    await_count(mesh, "lab-0000", len(listed(mesh)))
    summary = json.loads(time_command(mesh, "identify", "identify", run, "-o", mesh.folder / "out", "--require-complete", "--json"))
    print({name: count for name, count in summary.items() if type(count) is int})


def time_replica_restart(mesh: Scene, what: str, replica: Node) -> None:
    crash(mesh, replica)
    mesh.restart(replica)
    report(f"{what} restarted, until healthy", [seconds_until(partial(is_well, replica))])
    all_well(mesh.layout["nodes"])


def time_whole_restart(mesh: Scene) -> list[float]:
    """From the start of the last process to a complete answer, and to a receipt."""
    def is_complete() -> bool:
        status, answer = mesh.search(queries(5))
        return bool(status == 200 and answer["status"] == "complete")

    def is_saved() -> bool:
        return mesh.deposit(0, file) == 201

    file, nodes = next(small_files), mesh.layout["nodes"]
    stop(mesh, *nodes)
    for node in nodes:
        mesh.restart(node)
    with ThreadPoolExecutor() as pool:
        times = list(pool.map(seconds_until, [is_complete, is_saved]))
    all_well(nodes)
    return times


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("library", type=Path, help="an MGF file")
    parser.add_argument("--labs", type=int, default=8)
    parser.add_argument("--spectra-per-lab", type=int, default=20_000)
    parser.add_argument("--run-spectra", type=int, default=20_000)
    parser.add_argument("--restarts", type=int, default=2, help="how often all nodes of each mesh are killed")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    flags = ["--wan", "global", "--labs", options.labs, "--spectra-per-lab", options.spectra_per_lab, "--seed", options.seed]
    for nodes in (1, 3):
        with staged(*flags, "--lab-replicas", nodes) as mesh:
            replicas = mesh.nodes("directory")
            all_well(mesh.layout["nodes"])
            await_complete(mesh)
            leader = leader_of(replicas)
            print(f"Labs of {nodes}, led by {leader['name']}")
            time_small_changes(mesh)
            time_replica_restart(mesh, "follower", next(replica for replica in replicas if replica is not leader))
            time_replica_restart(mesh, "leader", leader_of(replicas))
            answers, receipts = zip(*(time_whole_restart(mesh) for _ in range(options.restarts)))
            report("all restarted, until a complete answer", answers)
            report("all restarted, until a receipt", receipts)
            time_command(mesh, "large deposit", "deposit", options.library, "--lab", "lab-0000")
            if nodes == 1:
                time_identify(mesh, options.library, options.run_spectra)


if __name__ == "__main__":
    main()
