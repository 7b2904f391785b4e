#!/usr/bin/env python3
"""Times the jobs of a study through the command and through Python, by turns, and prints each one's range in seconds.

    scripts/time_studies.py target/release/spectramesh MESH_DIR proteome.fasta run.mgf

The Python jobs use the package that this Python imports. Their times leave out the import of pandas, which is printed first.
"""

import argparse
import importlib
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import spectramesh

DEADLINE_MS = 5000


def seconds(job: Callable[[], object]) -> float:
    start = time.perf_counter()
    job()
    return time.perf_counter() - start


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ("binary", "mesh", "fasta", "run"):
        parser.add_argument(name)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--only", nargs="+", metavar="JOB", help="the names of some jobs")
    given = parser.parse_args()
    client = spectramesh.Client.from_mesh(given.mesh)
    print(f"import pandas\t{seconds(lambda: importlib.import_module('pandas')):.2f}")

    with tempfile.TemporaryDirectory() as scratch:
        out = Path(scratch)

        def command(*words: object) -> Callable[[], object]:
            mesh = [] if "--merge" in words else ["--mesh", given.mesh, "--deadline-ms", DEADLINE_MS, "--require-complete"]
            return lambda: subprocess.run([given.binary, *map(str, [*words, *mesh])], check=True, capture_output=True)

        jobs: dict[str, Callable[[], object]] = {
            "search": command("search", given.run, "-o", out / "hits.tsv"),
            "search-parquet": command("search", given.run, "-o", out / "hits.parquet"),
            "python-search": lambda: client.search(given.run, deadline_ms=DEADLINE_MS).to_pandas(),
            "identify": command("identify", given.run, "-o", out / "plain"),
            "python-identify": lambda: client.identify(given.run).to_pandas(),
            "fasta": command("identify", given.run, "--fasta", given.fasta, "-o", out / "fasta"),
            "python-fasta": lambda: client.identify(given.run, fasta=given.fasta).samples,
            "merge": command("identify", "--merge", out / "fasta", "-o", out / "merged"),
            "variants": command("identify", given.run, "--fasta", given.fasta, "--variants", "-o", out / "variants"),
            "python-variants": lambda: client.variants(given.run, given.fasta).to_pandas(),
        }
        rounds = [{name: seconds(jobs[name]) for name in given.only or jobs} for _ in range(given.repeats)]
    for name in rounds[0]:
        print(name, *(f"{time:.2f}" for time in sorted(each[name] for each in rounds)), sep="\t")


if __name__ == "__main__":
    main()
