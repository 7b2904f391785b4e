"""formats.md: "In a merged MGF, spectra of one scan number are told apart by the run in their titles", and passing matches "become entries".
Where q-values are estimated, a pepXML's queries compete by `start_scan` alone. Of `runA.17.17.2` and `runB.17.17.2` only the
better gets a q-value, and the other is dropped without a word, however probable."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import PROTON, mgf, peptide_number, spectrum_of
from checks.harness.users import await_count, hits_of
from checks.harness.verdict import need

with staged("--labs", 1) as mesh:
    def lost(number, scans, *flags):
        rows = [(f"{name}.{scan}.{scan}.2", scan, peptide_number(10 * number + at), 1 - at / 1000) for at, (name, scan) in enumerate(zip(("runA", "runB"), scans))]
        run, table = mesh.folder / "merged.mgf", mesh.folder / "merged.pep.xml"
        run.write_text("".join(mgf(peptide, TITLE=title) for title, _, peptide, _ in rows))
        table.write_text('<msms_pipeline_analysis><msms_run_summary base_name="merged">\n' + "".join(
            f'<spectrum_query spectrum="{title}" start_scan="{scan}" end_scan="{scan}" assumed_charge="2" '
            f'precursor_neutral_mass="{(spectrum_of(peptide)["precursor_mz"] - PROTON) * 2}"><search_result><search_hit hit_rank="1" peptide="{peptide}" protein="P1">'
            f'<analysis_result><peptideprophet_result probability="{probability}"/></analysis_result></search_hit></search_result></spectrum_query>\n'
            for title, scan, peptide, probability in rows) + "</msms_run_summary></msms_pipeline_analysis>\n")
        print((done := mesh.run("deposit", run, "--identifications", table, *flags, "--lab", "lab-0000")).returncode, done.stdout, done.stderr)
        if done.returncode:
            return None
        await_count(mesh, "lab-0000", number)
        return [title for title, _, peptide, _ in rows if not hits_of(mesh, peptide)]

    need("control: with different scans", lost(1, (1017, 1018)) == [])
    need("control: without an estimate", lost(2, (1017, 1017), "--prefiltered") == [])
    print("lost:", titles := lost(3, (1017, 1017)))
sys.exit(bool(titles))
