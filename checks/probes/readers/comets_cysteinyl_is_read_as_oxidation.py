"""Comet writes shifts without a sign. Its cysteinylation, C[119.0041], is also the whole mass of an oxidised cysteine. A PIN that has it must be deposited as C[Cysteinyl], as 8bd944f did."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import RESIDUES, mgf, spectrum_of
from checks.harness.users import await_count
from checks.harness.verdict import need

RESIDUES["C"] = 103.009185

with staged("--labs", 1) as mesh:
    def saved(bare, written, count):
        query = {**spectrum_of(bare), "precursor_mz": round(spectrum_of(bare)["precursor_mz"] + 119.004099 / 2, 5)}
        (run := mesh.folder / "run.mgf").write_text(mgf(bare, SCANS=1, PEPMASS=query["precursor_mz"]))
        (table := mesh.folder / "run.pin").write_text(f"SpecId\tLabel\tScanNr\tPeptide\tProteins\nrun_1_2_1\t1\t1\tK.{bare.replace('C', f'C[{written}]')}.A\tP1\n")
        done = mesh.run("deposit", run, "--identifications", table, "--prefiltered", "--lab", "lab-0000")
        print(written, done.returncode, done.stdout, done.stderr)
        if done.returncode:
            return ""
        await_count(mesh, "lab-0000", count)
        return mesh.search([query], deadline_ms=5000)[1]["results"][0]["hits"][0]["peptide"]

    need("control: with a sign", "C[Cysteinyl]" in saved("ALCDEFGHV", "+119.0041", 1))
    sys.exit("C[Cysteinyl]" not in saved("SLCDEFWHV", "119.0041", 2))
