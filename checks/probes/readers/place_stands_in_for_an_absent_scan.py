"""CLI-3: each match goes to its own spectrum, or a problem is reported. A pepXML names scan 2, and the run has only scans 3 and 4, which are isomers."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import PROTON, mgf, peptide_number, spectrum_of
from checks.harness.verdict import need


def scans_given_the_peptide(mesh, name):
    peptide = peptide_number(name)
    spectra = {3: peptide[1:10] + peptide[0] + "K", 4: peptide[2:10] + peptide[:2] + "K"}
    run, table, mass = mesh.folder / f"{name}.mgf", mesh.folder / "run.pep.xml", 2 * (spectrum_of(peptide)["precursor_mz"] - PROTON)
    run.write_text("".join(mgf(isomer, TITLE=f"{name}.{scan}.{scan}.2") for scan, isomer in spectra.items()))
    table.write_text(f'<?xml version="1.0"?>\n<msms_pipeline_analysis><msms_run_summary base_name="{name}"><spectrum_query spectrum="{name}.00002.00002.2" '
                     f'start_scan="2" assumed_charge="2" precursor_neutral_mass="{mass}"><search_result><search_hit hit_rank="1" peptide="{peptide}" '
                     'protein="P"/></search_result></spectrum_query></msms_run_summary></msms_pipeline_analysis>\n')
    if mesh.run("deposit", run, "--identifications", table, "--prefiltered", "--lab", "lab-0000").returncode:
        return []
    return [scan for scan, isomer in spectra.items() if any(hit["score"] == 1 for hit in mesh.search([spectrum_of(isomer)])[1]["results"][0]["hits"])]


with staged("--labs", 1) as mesh:
    need("the row is refused where the titles are clear", not scans_given_the_peptide(mesh, "HeLa"))
    wrong = scans_given_the_peptide(mesh, "HeLa_01")
    print("the peptide of scan 2 was put on the scans", wrong)
sys.exit(bool(wrong))
