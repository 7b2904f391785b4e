""""Each row has its `status`. The whole coverage is JSON in the file's metadata." (docs/guide/studies.md)

The budget at one guarded lab ends between the first search and that for variants. variants.parquet must show that it lacks this lab,
where the guide says to look. In the control the budget lasts."""
import json
import tempfile
from pathlib import Path

import pyarrow.parquet

from checks.harness.scene import staged
from checks.harness.spectra import PROTON, RESIDUES, WATER, library, mgf, peptide_number, spectrum_of
from checks.harness.users import await_count
from checks.harness.verdict import need
from checks.probes.kits.science_kit import CONTROL, block, conclude, fasta, identify, written


def changed(peptide, place, residue, title):
    """The spectrum of `peptide` with one residue replaced, and its heights kept."""
    def ions(sequence):
        masses = [RESIDUES[each] for each in sequence]
        return [sum(masses[:cut]) + PROTON for cut in range(1, len(masses))] + [sum(masses[cut:]) + WATER + PROTON for cut in range(1, len(masses))]
    other, own = peptide[:place] + residue + peptide[place + 1:], spectrum_of(peptide)
    heights = dict(zip(own["mz"], own["intensity"]))
    return other, block(title, spectrum_of(other)["precursor_mz"], 2, [(new, heights[round(old, 4)]) for old, new in zip(ions(peptide), ions(other))])


with staged("--labs", 2, "--guarded") as mesh, tempfile.TemporaryDirectory() as scratch:
    out, hosts = Path(scratch), range(1000, 1100)
    need("the libraries are saved", mesh.deposit(0, library([11]).encode()) == mesh.deposit(1, library([12, *hosts]).encode()) == 201)
    await_count(mesh, "lab-0000", 1), await_count(mesh, "lab-0001", 1)
    need("the budget is set", mesh.run("policy", "budget", 100000 if CONTROL else 2 * 102, "--lab", "lab-0001").returncode == 0)
    variants = [changed(peptide_number(11), 4, "W", "first")[1], changed(peptide_number(12), 5, "Y", "second")[1]]
    run = written(out / "swab.mgf", [*(mgf(peptide_number(each), TITLE=f"swab.{each}") for each in hosts), *variants])
    virus = fasta(out / "virus.fasta", {"virus": peptide_number(11) + peptide_number(12)})
    summary = identify(mesh, out / "results", run, "--variants", "--parquet", "--fasta", virus, "--researcher", "researcher-0001")
    need("only the search for variants lacks the lab", (summary["variants"]["status"] == "complete") == CONTROL)
    found = pyarrow.parquet.read_table(path := out / "results/variants.parquet")
    coverage = json.loads(pyarrow.parquet.read_metadata(path).metadata[b"spectramesh"])["coverage"]
statuses = set(found["status"].to_pylist()) if "status" in found.column_names else None
print("variants:", found["id"].to_pylist(), "status:", statuses, "coverage:", coverage)
conclude(
    not CONTROL
    and not coverage["missing"]
    and "partial" not in (statuses or ())
    and "variants.parquet lacks a lab's variant, has no status, and its coverage misses nobody"
)
