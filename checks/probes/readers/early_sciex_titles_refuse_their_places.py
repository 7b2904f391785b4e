"""CLI-3: a pepXML that numbers the spectra of an MGF by place is deposited, if the titles have no scans. F392 says that only runs of under ten dated spectra are refused."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import PROTON, mgf, peptide_number, spectrum_of
from checks.harness.verdict import need

with staged("--labs", 1) as mesh:
    def is_deposited(first, title):
        peptides = [peptide_number(first + place) for place in range(200)]
        (run := mesh.folder / f"run{first}.mgf").write_text("".join(mgf(it, TITLE=title(place)) for place, it in enumerate(peptides, 1)))
        rows = "".join(f'<spectrum_query spectrum="run{first}.{place:05}.{place:05}.2" start_scan="{place}" assumed_charge="2" precursor_neutral_mass="{2 * (spectrum_of(it)["precursor_mz"] - PROTON)}">'
                       f'<search_result><search_hit hit_rank="1" peptide="{it}" protein="P"/></search_result></spectrum_query>' for place, it in enumerate(peptides, 1))
        (table := mesh.folder / "run.pep.xml").write_text(f'<?xml version="1.0"?>\n<msms_pipeline_analysis><msms_run_summary base_name="run{first}">{rows}</msms_run_summary></msms_pipeline_analysis>\n')
        done = mesh.run("deposit", run, "--identifications", table, "--prefiltered", "--lab", "lab-0000")
        print(title(2), done.returncode, done.stdout[:70], done.stderr[:400])
        return done.returncode == 0

    # SCIEX: sample, period, cycle and experiment.
    locus = lambda start: lambda place: f'Locus:1.1.1.{start + place}.2 File:"run.wiff"'
    control = is_deposited(0, locus(1000))
    outcomes = [is_deposited(1000, locus(95))]
    need("control: no cycle is under 100", control)
sys.exit(not all(outcomes))
