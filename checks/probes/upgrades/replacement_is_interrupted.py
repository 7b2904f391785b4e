"""deposits.md: `--replace` can be repeated after an interruption. The release in SPECTRAMESH_OLD deposits runs at a lab of three. After the upgrade, two
curators replace all of them at once while the lab's nodes are killed in turn. No run may ever be without a deposit, and each must end with exactly one."""
import os
import random
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from checks.harness.machine import BINARY
from checks.harness.nodes import until_healthy
from checks.harness.scene import raise_level, staged, start, stop
from checks.harness.spectra import mgf, peptide_number, spectrum_of
from checks.harness.users import listed
from checks.harness.verdict import need, until

need("SPECTRAMESH_OLD names the binary of 0.2.0", OLD := os.environ.get("SPECTRAMESH_OLD"))
RUNS = [f"run{number}.mgf" for number in range(60)]


def deposit(mesh, binary, name, *flags):
    run = mesh.folder / name
    line = [binary, "deposit", run, "--identifications", run.with_suffix(".tsv"), "--prefiltered", *flags, "--mesh", mesh.folder, "--lab", "lab-0000"]
    return subprocess.run(line, capture_output=True, check=False).returncode == 0


def replace_all(mesh, names):
    for name in names:
        until(f"{name} is replaced", lambda name=name: deposit(mesh, BINARY, name, "--replace"), 90)


def live_in(rows):
    return sorted(row["name"] for row in rows if not row["retired"] and not row["withdrawn"])


with tempfile.TemporaryDirectory() as scratch:
    with staged("--labs", 1, "--lab-replicas", 3, folder=Path(scratch), binary=OLD) as mesh:
        for number, name in enumerate(RUNS):
            rows = list(enumerate(map(peptide_number, range(20 * number, 20 * number + 20)), 1))
            (mesh.folder / name).write_text("".join(mgf(it, SCANS=scan, PEPMASS=spectrum_of(it)["precursor_mz"] + 0.002) for scan, it in rows))
            (mesh.folder / name).with_suffix(".tsv").write_text("scan\tpeptide\n" + "".join(f"{scan}\t{it}\n" for scan, it in rows))
            need("the old release takes the run", deposit(mesh, OLD, name))
    with staged(folder=Path(scratch)) as mesh, ThreadPoolExecutor() as pool:
        raise_level(mesh)
        nodes, kills, gaps = mesh.nodes("lab"), 0, set()
        until_healthy(*nodes)
        curators = [pool.submit(replace_all, mesh, RUNS) for _ in range(2)]
        while not all(curator.done() for curator in curators):
            time.sleep(random.uniform(0.05, 0.4))
            stop(mesh, node := nodes[kills % 3])
            start(mesh, node)
            until_healthy(node)
            kills += 1
            if rows := listed(mesh, node=kills % 3):
                gaps |= set(RUNS) - set(live_in(rows))
        for curator in curators:
            curator.result()
        rows = until("the lab lists its deposits", lambda: (mesh.at_lab(0, "/v1/deposits?confirmed=true")[1] or {}).get("deposits"))
        stale = [row["deposit"] for row in rows if row["earlier_revision"] and not row["withdrawn"]]
        print(f"{kills} kills, {len(rows)} numbers, {len(live_in(rows))} live, not replaced: {stale}, for a while without a deposit: {gaps}")
sys.exit(bool(gaps or stale) or live_in(rows) != sorted(RUNS) or len(rows) != 2 * len(RUNS))
