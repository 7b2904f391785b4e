"""WATCH-2, FILE-10: with --prefiltered, a filtered table that accepts nothing no longer holds its run, so the engine's raw pepXML is deposited.
With `control`, the filtered table accepts one match. With `scans`, it is a msmsScans.txt in which MaxQuant rejects every row."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number
from checks.harness.users import await_count, hits_of, listed, start_watch
from checks.harness.verdict import until

PEPTIDES, ACCEPTED = [peptide_number(number) for number in range(3000, 3012)], int("control" in sys.argv)
NAME, FILTERED = "run_psm.tsv", "Spectrum\tPeptide\tCharge\tProbability\tAssigned Modifications\tProtein\n" + "".join(
    f"run.{scan:05}.{scan:05}.2\t{it}\t2\t0.9999\t\tsp|P1|A_HUMAN\n" for scan, it in enumerate(PEPTIDES[:ACCEPTED], 101))
if "scans" in sys.argv:
    NAME, FILTERED = "msmsScans.txt", "Raw file\tScan number\tIdentified\tSequence\tCharge\tModified sequence\tScore\tPEP\n" + "".join(
        f"run\t{scan}\t{'+' if it in PEPTIDES[:ACCEPTED] else '-'}\t{it}\t2\t_{it}_\t4.9\t1\n" for scan, it in enumerate(PEPTIDES, 101))
RAW = '<msms_pipeline_analysis><msms_run_summary base_name="run">\n' + "".join(
    f'<spectrum_query spectrum="run.{scan}.{scan}.2" start_scan="{scan}" assumed_charge="2"><search_result>'
    f'<search_hit hit_rank="1" peptide="{it}" protein="{"rev_" if scan > 110 else ""}sp|P1|A_HUMAN">'
    f'<search_score name="expect" value="30"/></search_hit></search_result></spectrum_query>\n'
    for scan, it in enumerate(PEPTIDES, 101)) + "</msms_run_summary></msms_pipeline_analysis>\n"
with staged("--labs", 1) as mesh:
    (folder := mesh.folder / "watched").mkdir()
    (folder / "run.mgf").write_text("".join(mgf(it, SCANS=scan) for scan, it in enumerate(PEPTIDES, 101)))
    (folder / "run.pepXML").write_text(RAW)
    (folder / NAME).write_text(FILTERED)
    start_watch(mesh, folder, log := mesh.folder / "watch.log", "--settle", 1, "--prefiltered")
    until("the run is deposited or held", lambda: listed(mesh) or "is held" in log.read_text())
    await_count(mesh, "lab-0000", len(listed(mesh)))
    print(log.read_text().replace(f"{folder}/", ""))
    print("saved, although the filter rejected them:", len(rejected := [it for it in PEPTIDES[ACCEPTED:] if hits_of(mesh, it)]))
sys.exit(bool(rejected))
