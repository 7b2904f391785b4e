"""A curator's commands at the first lab of a staged mesh, and where their spectra are then found."""
import subprocess
from typing import Any

from checks.harness.launcher import run
from checks.harness.machine import BINARY
from checks.harness.scene import Scene
from checks.harness.spectra import mgf, peptide_number, spectrum_of
from checks.harness.verdict import until


def command(mesh: Scene, *words: object, binary: str = BINARY) -> bool:
    done = run(*words, "--mesh", mesh.folder, "--lab", "lab-0000", binary=binary, stdin=subprocess.DEVNULL)
    print(f"$ {' '.join(map(str, words))}\n  exit {done.returncode}: {(done.stdout + done.stderr).strip()}".replace(f"{mesh.folder}/", ""))
    return done.returncode == 0


def deposit(mesh: Scene, rows: int, *flags: object, binary: str = BINARY) -> bool:
    """The one run of 40 spectra, with a table of its first so many."""
    (file := mesh.folder / "run.mgf").write_text("".join(mgf(peptide_number(scan), SCANS=scan) for scan in range(1, 41)))
    (table := mesh.folder / f"{rows}.tsv").write_text("scan\tpeptide\n" + "".join(f"{scan}\t{peptide_number(scan)}\n" for scan in range(1, rows + 1)))
    return command(mesh, "deposit", file, "--identifications", table, "--prefiltered", *flags, binary=binary)


def searched(mesh: Scene, scan: int = 1) -> list[int]:
    """The deposits in which a complete answer finds that spectrum."""
    def complete() -> Any:
        status, answer = mesh.search([spectrum_of(peptide_number(scan))], distinct="spectrum", deadline_ms=3000)
        return status == 200 and answer["status"] == "complete" and answer
    return sorted(hit["deposit"] for hit in until("a complete answer", complete)["results"][0]["hits"] if hit["peptide"] == peptide_number(scan))
