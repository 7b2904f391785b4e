#!/usr/bin/env python3
"""Times one `deposit` command of many small files at a new lab, with each binary by turns.

    cargo run --release --example write_library -- 200000 1 > library.mgf
    scripts/time_small_deposits.py library.mgf --files 20000 --binaries target/release/spectramesh

The library is cut into the files. Each line gives the files a second for each fifth of them, and the lab's CPU time for a file.
"""

import argparse
import itertools
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

PARTS = 5


def cut(library: Path, count: int, folder: Path) -> list[str]:
    entries = [f"BEGIN IONS{entry}" for entry in library.read_text().split("BEGIN IONS")[1:]]
    size = len(entries) // count
    for nth in range(count):
        (folder / f"{nth}.mgf").write_text("".join(entries[nth * size:][:size]))
    return [f"{nth}.mgf" for nth in range(count)]


def time_command(binary: str, files: list[str], folder: Path, mesh: Path, withdraws: bool) -> str:
    lab = ["--mesh", str(mesh), "--lab", "lab-0000"]
    if withdraws:
        subprocess.run([binary, "deposit", files[0], *lab], cwd=folder, check=True, stdout=subprocess.DEVNULL)
        subprocess.run([binary, "withdraw", "--yes", "1", *lab], check=True, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    times = [time.monotonic()]
    with subprocess.Popen([binary, "deposit", *files[1:], *lab], cwd=folder, stdout=subprocess.PIPE, text=True) as command:
        times += [time.monotonic() for line in command.stdout or [] if line.split(":")[0].endswith(".mgf")]
    if command.returncode or len(times) != len(files):
        sys.exit(f"{len(times) - 1} files were saved")
    step = (len(times) - 1) // PARTS
    rates = "".join(f"{step / (times[at + step] - times[at]):6.0f}" for at in range(0, PARTS * step, step))
    pid = next(node["pid"] for node in json.loads((mesh / "mesh.json").read_text())["nodes"] if node["role"] == "lab")
    ticks = sum(map(int, Path(f"/proc/{pid}/stat").read_text().split()[13:15]))
    return f"{rates} files a second{1000 * ticks / os.sysconf('SC_CLK_TCK') / (len(files) - 1):6.1f} ms of CPU  {binary}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("library", type=Path)
    parser.add_argument("--files", type=int, default=20_000)
    parser.add_argument("--binaries", nargs="+", default=["spectramesh"])
    parser.add_argument("--rounds", type=int, default=1)
    parser.add_argument("--withdraw", action="store_true", help="withdraw a deposit first")
    parser.add_argument("--up", default="", help="further flags of `spectramesh up`")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        files = cut(options.library, options.files + 1, Path(folder))
        for _, name in itertools.product(range(options.rounds), options.binaries):
            binary = str(Path(name).resolve()) if os.sep in name else name
            start = [binary, "up", "--labs", "1", *options.up.split()]
            with tempfile.TemporaryDirectory() as mesh, subprocess.Popen([*start, "--dir", mesh], stdout=subprocess.DEVNULL) as up:
                try:
                    while up.poll() is None and not Path(mesh, "mesh.json").exists():
                        time.sleep(0.1)
                    if up.returncode is not None:
                        sys.exit("the mesh did not start")
                    print(time_command(binary, files, Path(folder), Path(mesh), options.withdraw), flush=True)
                finally:
                    up.terminate()


if __name__ == "__main__":
    main()
