#!/usr/bin/env python3
"""Starts one mesh, offers it fixed loads and then a ladder of rates, and prints a line for each.

    scripts/find_peak.py target/release/spectramesh /tmp/thin --mesh '--labs 2000 --spectra-per-lab 20000' \\
        --load '--mean-batch 10' --fixed '--batches-per-s 1 --no-stalls' --first-rate 400 --twice

Unlike `bench mesh --find-max` it restarts no node, so it takes minutes on a large mesh. It works with every release.
The folder keeps the filled labs for the next run. It exits non-zero if an answer was wrong.
"""

import argparse
import contextlib
import json
import os
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

STEP = 1.07
MOST_STEPS = 10
CORES = sorted(os.sched_getaffinity(0))


def command_on(cores: list[int], binary: str, flags: str) -> list[str]:
    return ["taskset", "-c", ",".join(map(str, cores)), binary, *flags.split()]


@contextlib.contextmanager
def mesh(args: argparse.Namespace) -> Iterator[None]:
    ready, log = Path(args.folder, "mesh.json"), Path(f"{args.folder}.log")
    ready.unlink(missing_ok=True)
    flags = f"up --dir {args.folder} --researchers 3000 --wan global {args.mesh}"
    command = command_on(CORES[: len(CORES) - args.load_cores], args.binary, flags)
    with log.open("w") as output, subprocess.Popen(command, stdout=output, stderr=output) as up:
        try:
            while not ready.exists():
                if up.poll() is not None:
                    sys.exit(log.read_text()[-600:])
                time.sleep(0.3)
            yield
        finally:
            up.terminate()


def offer(args: argparse.Namespace, flags: str, checked: int) -> dict[str, Any]:
    flags = f"bench mesh --mesh {args.folder} --json --check {checked} {args.load} {flags}"
    # In 0.4.0 the oracle would have only as many threads as the load has cores.
    environment = os.environ | {"RAYON_NUM_THREADS": str(len(CORES))}
    command = command_on(CORES[-args.load_cores :], args.binary, flags)
    done = subprocess.run(command, capture_output=True, text=True, env=environment, check=False)
    if "{" not in done.stdout:
        sys.exit(done.stderr[-600:])
    report: dict[str, Any] = json.loads(done.stdout[done.stdout.index("{") :])
    print(
        "{batches_per_s:g}/s: {good_share:.1%} good, {refused:.0%} refused, {spectra_per_s:.0f} spectra/s, "
        "{p50_ms:.0f}/{p99_ms:.0f} ms, {cpu_cores_used:.1f} cores ({labs:.1f} labs), {stolen:.0%} stolen, "
        "{wrong}/{checked} wrong".format_map(
            report
            | {
                "refused": report.get("refused_share", 0),
                "labs": report["usage"]["lab"]["cores"],
                "stolen": report.get("machine_stolen", [0])[0],
            }
        ),
        flush=True,
    )
    if done.returncode != 0:
        sys.exit(str(report.get("violations", done.stderr))[-600:])
    return report


def find_peak(args: argparse.Namespace) -> int | None:
    """Climbs until two rates in a row have failed. If none has passed by then, it goes down."""

    def passes(step: int) -> bool:
        flags = f"--batches-per-s {rate(step)} --warm-up 4 --seconds {args.seconds}"
        return bool(offer(args, flags, args.check if step == 0 else 0)["passed"])

    def rate(step: int) -> int:
        return int(round(args.first_rate * STEP**step))

    best = None
    for step in range(MOST_STEPS):
        if passes(step):
            best = step
        elif step != 0 and best != step - 1:
            break
    if best is None:
        best = next(filter(passes, range(-1, -MOST_STEPS, -1)), None)
    return None if best is None else rate(best)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("binary")
    parser.add_argument("folder")
    parser.add_argument("--mesh", default="", help="flags for `up`")
    parser.add_argument("--load", default="", help="flags for every `bench mesh`")
    parser.add_argument("--fixed", action="append", default=[], help="the flags of one fixed load")
    parser.add_argument("--first-rate", type=float, help="where the ladder begins, in batches a second")
    parser.add_argument("--seconds", type=int, default=10, help="the length of a step")
    parser.add_argument("--twice", action="store_true", help="offer twice the peak at the end")
    parser.add_argument("--check", type=int, default=30, help="spectra for the oracle, but in a ladder's later steps")
    parser.add_argument("--load-cores", type=int, default=0, help="keep the load on the last so many cores")
    args = parser.parse_args()
    with mesh(args):
        for flags in args.fixed:
            offer(args, flags, args.check)
        peak = find_peak(args) if args.first_rate else None
        if args.first_rate:
            print(f"peak {peak}", flush=True)
        if peak and args.twice:
            offer(args, f"--batches-per-s {2 * peak} --warm-up 6 --seconds {args.seconds}", args.check)


if __name__ == "__main__":
    main()
