#!/usr/bin/env python3
"""Times the deposit of each file at a new lab, with each binary by turns.

    cargo run --release --example write_library -- 5000000 1 > library.mgf
    scripts/time_deposits.py library.mgf --binaries target/release/spectramesh

Each line gives the time until the receipt, and the lab's CPU time and peak of memory. The lab's folder is made in TMPDIR.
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


def time_deposit(binary: str, library: Path, mesh: Path) -> str:
    lab = next(node["pid"] for node in json.loads((mesh / "mesh.json").read_text())["nodes"] if node["role"] == "lab")
    began = time.monotonic()
    subprocess.run([binary, "deposit", library, "--mesh", mesh, "--lab", "lab-0000"], check=True, stdout=subprocess.DEVNULL)
    seconds = time.monotonic() - began
    ticks = sum(map(int, Path(f"/proc/{lab}/stat").read_text().split()[13:15]))
    peak_kb = int(Path(f"/proc/{lab}/status").read_text().partition("VmHWM:")[2].split()[0])
    return f"{seconds:7.1f} s{ticks / os.sysconf('SC_CLK_TCK'):7.1f} s of CPU{peak_kb / 1024:7.0f} MB  {library.name}  {binary}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("files", nargs="+", type=Path, metavar="FILE")
    parser.add_argument("--binaries", nargs="+", default=["spectramesh"])
    parser.add_argument("--rounds", type=int, default=1)
    parser.add_argument("--up", default="", help="further flags of `spectramesh up`; with --spectra-per-lab, the file is compared with those")
    options = parser.parse_args()
    for _, library, binary in itertools.product(range(options.rounds), options.files, options.binaries):
        start = [binary, "up", "--labs", "1", *options.up.split()]
        with tempfile.TemporaryDirectory() as mesh, subprocess.Popen([*start, "--dir", mesh], stdout=subprocess.DEVNULL) as up:
            try:
                while up.poll() is None and not Path(mesh, "mesh.json").exists():
                    time.sleep(0.1)
                if up.returncode is not None:
                    sys.exit("the mesh did not start")
                print(time_deposit(binary, library, Path(mesh)), flush=True)
            finally:
                up.terminate()


if __name__ == "__main__":
    main()
