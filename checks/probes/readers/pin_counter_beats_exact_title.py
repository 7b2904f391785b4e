"""formats.md: "A match finds its spectrum by exact title or id, else by scan number", and psm_utils' tables need no editing. The PIN that psm_utils 1.5 writes has the exact
title in `SpecId` and a row counter in `ScanNr`. The reader uses only `ScanNr`, so the file is refused with the advice to pass --skip-invalid. With that flag, each
peptide that is within 4 Da of the spectrum that its counter happens to name is deposited on that spectrum."""
import sys, tempfile
from pathlib import Path

from checks.harness.scene import staged
from checks.harness.spectra import mgf, spectrum_of
from checks.harness.users import await_count
from checks.harness.verdict import need

PEPTIDES = ["LVNELTEFAK", "TFLEANVLEK", "AGDFEHYVSK", "GGSAPEVR"]  # the first two have one mass


def found_after_depositing(lab, scan_numbers):
    """The peptide that each spectrum was deposited under."""
    rows = "".join(f"run.{scan}.{scan}.2\t1\t{number}\t.{peptide}.\tP1\n" for scan, (peptide, number) in enumerate(zip(PEPTIDES, scan_numbers), 1))
    (table := Path(scratch, "run.pin")).write_text("SpecId\tLabel\tScanNr\tPeptide\tProteins\n" + rows)
    done = mesh.run("deposit", run, "--identifications", table, "--prefiltered", "--skip-invalid", "--lab", lab)
    if done.returncode:
        return {}
    await_count(mesh, lab, 1)
    results = mesh.search([spectrum_of(peptide) for peptide in PEPTIDES], labs=[lab], min_score=0.99, deadline_ms=5000)[1]["results"]
    return {peptide: result["hits"][0]["peptide"] for peptide, result in zip(PEPTIDES, results) if result["hits"]}


with staged("--labs", 2) as mesh, tempfile.TemporaryDirectory() as scratch:
    (run := Path(scratch, "run.mgf")).write_text("".join(mgf(peptide, TITLE=f"run.{scan}.{scan}.2") for scan, peptide in enumerate(PEPTIDES, 1)))
    need("control: with true scan numbers all is right", found_after_depositing("lab-0000", range(1, 5)) == {peptide: peptide for peptide in PEPTIDES})
    print("with a row counter, these spectra are deposited as these peptides:", found := found_after_depositing("lab-0001", range(4)))
sys.exit(found != {peptide: peptide for peptide in PEPTIDES})  # The titles are exact, so to refuse or skip them is no cure.
