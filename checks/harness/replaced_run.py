"""One run in a mesh's first lab, which its curator sends with tables of different lengths."""
import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from .launcher import run
from .machine import BINARY
from .nodes import all_well
from .scene import Scene, start, stop
from .spectra import mgf, peptide_number, spectrum_of
from .verdict import need, until, within


def command(mesh: Scene, *words: object) -> bool:
    done = run(*words, "--mesh", mesh.folder, "--lab", "lab-0000", binary=BINARY, stdin=subprocess.DEVNULL)
    print(f"$ {' '.join(map(str, words))}\n  exit {done.returncode}: {(done.stdout + done.stderr).strip()}".replace(f"{mesh.folder}/", ""))
    return done.returncode == 0


def deposit(mesh: Scene, rows: int, *flags: object) -> bool:
    """The one run of 40 spectra, with a table of its first so many."""
    (file := mesh.folder / "run.mgf").write_text("".join(mgf(peptide_number(scan), SCANS=scan) for scan in range(1, 41)))
    (table := mesh.folder / f"{rows}.tsv").write_text("scan\tpeptide\n" + "".join(f"{scan}\t{peptide_number(scan)}\n" for scan in range(1, rows + 1)))
    return command(mesh, "deposit", file, "--identifications", table, "--prefiltered", *flags)


def searched(mesh: Scene, scan: int = 1) -> list[int]:
    """The deposits in which a complete answer finds that spectrum."""
    def complete() -> Any:
        status, answer = mesh.search([spectrum_of(peptide_number(scan))], distinct="spectrum", deadline_ms=3000)
        return status == 200 and answer["status"] == "complete" and answer
    return sorted(hit["deposit"] for hit in until("a complete answer", complete)["results"][0]["hits"] if hit["peptide"] == peptide_number(scan))


def abandon_and_replace(mesh: Scene, is_control: bool) -> None:
    """A wrong table stays on one node of three, which is down while the right one becomes deposit 2. The control sends no wrong table."""
    first, *others = mesh.nodes("lab")
    need("the first deposit", deposit(mesh, 20))
    need("all nodes have it", within(20, lambda: all(any(Path(it["data_dir"], "log").glob("*.deposit")) for it in [first, *others])))
    time.sleep(3)
    files = lambda node: len(list(Path(node["data_dir"], "log").glob("*.deposit")))
    if not is_control:
        replacing = ThreadPoolExecutor().submit(deposit, mesh, 5, "--replace=1", "--url", first["status_url"], "--retry-for", 1)
        need("the upload begins", within(10, lambda: os.listdir(Path(first["data_dir"], "drafts")), pause=0.0001))
        for node in others:
            os.kill(node["pid"], signal.SIGSTOP)
        need("the wrong table gets no receipt", not replacing.result())
        need(f"only the first node has it: {[*map(files, [first, *others])]}", [*map(files, [first, *others])] == [2, 1, 1])
    stop(mesh, first, *others)
    for node in others:
        start(mesh, node)
    all_well(others, 60)
    need("the right table gets a receipt", deposit(mesh, 40, "--replace=1", "--url", others[0]["status_url"]))
    need("it is searched", searched(mesh, 40) == [2])
    start(mesh, first)
    all_well([first], 60)
