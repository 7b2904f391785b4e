"""Runs without labels, and their sightings."""

import json
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from checks.harness.client import call
from checks.harness.launcher import Ended
from checks.harness.scene import Scene
from checks.harness.spectra import Spectrum, mgf, peptide_number, spectrum_of
from checks.harness.verdict import within

Row = dict[str, Any]


def write_run(path: Path, scans: Iterable[int]) -> Path:
    """Each scan has the ions of the peptide of its number. One in five has no charge."""
    path.write_text("".join(mgf(peptide_number(scan), SCANS=scan, RTINSECONDS=scan / 2, CHARGE="2+" if scan % 5 else None) for scan in scans))
    return path


def write_table(path: Path, scans: Iterable[int]) -> Path:
    path.write_text("scan\tpeptide\tcharge\tq\n" + "".join(f"{scan}\t{peptide_number(scan)}\t2\t0\n" for scan in scans))
    return path


def curate(mesh: Scene, *words: object, lab: int = 0) -> Ended:
    done = mesh.run(*words, "--lab", f"lab-{lab:04}")
    print(f"$ {' '.join(map(str, words))}\n  exit {done.returncode}: {(done.stdout + done.stderr).strip()}".replace(f"{mesh.folder}/", ""))
    return done


def printed(mesh: Scene, *words: object, lab: int = 0) -> Row:
    """The JSON of a command that must succeed."""
    done = curate(mesh, *words, "--json", lab=lab)
    assert done.returncode == 0
    return dict(json.loads(done.stdout.splitlines()[-1]))


def sightings(mesh: Scene, spectra: list[Spectrum], **options: object) -> list[list[Row]]:
    """The rows of each spectrum in the first complete answer."""
    body, replies = json.dumps({"spectra": spectra, **options}).encode(), []

    def is_complete() -> bool:
        replies.append(call(mesh.layout["gateways"][0] + "/v1/sightings", mesh.token(0), body, timeout=12))
        return bool(replies[-1][0] == 200 and replies[-1][1]["status"] == "complete")

    assert within(60, is_complete), replies[-1]
    return [result["sightings"] for result in replies[-1][1]["results"]]


def seen(mesh: Scene, *scans: int) -> list[list[tuple[int, int, str | None, int]]]:
    """For each scan, each lab's best deposit, index and peptide, and its count."""
    found = sightings(mesh, [spectrum_of(peptide_number(scan)) for scan in scans])
    return [[(row["best"]["deposit"], row["best"]["index"], row["peptide"], row["spectra"]) for row in rows] for rows in found]
