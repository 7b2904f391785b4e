"""WATCH-2, and formats.md: with --prefiltered "a run whose tables have different numbers of matches is held until only one is left in the folder".
A table that has not settled does not count, unless it is named after its run. So a `touch` of psm.tsv ends the hold, and the raw pepXML is deposited.
With `copied`, psm.tsv comes 2 s after the pepXML, well within --settle, to the same effect. With `control`, both are there at once and stay as they are."""
import sys
import time

from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number
from checks.harness.users import await_count, hits_of, listed, start_watch
from checks.harness.verdict import until, within

PEPTIDES, ACCEPTED = [peptide_number(number) for number in range(3000, 3012)], 6
FILTERED = "Spectrum\tPeptide\tCharge\tProbability\tAssigned Modifications\tProtein\n" + "".join(
    f"run.{scan:05}.{scan:05}.2\t{it}\t2\t0.9999\t\tsp|P1|A_HUMAN\n" for scan, it in enumerate(PEPTIDES[:ACCEPTED], 101))
RAW = '<msms_pipeline_analysis><msms_run_summary base_name="run">\n' + "".join(
    f'<spectrum_query spectrum="run.{scan}.{scan}.2" start_scan="{scan}" assumed_charge="2"><search_result>'
    f'<search_hit hit_rank="1" peptide="{it}" protein="{"rev_" if scan > 110 else ""}sp|P1|A_HUMAN">'
    f'<search_score name="expect" value="{1e-9 if it in PEPTIDES[:ACCEPTED] else 30}"/></search_hit></search_result></spectrum_query>\n'
    for scan, it in enumerate(PEPTIDES, 101)) + "</msms_run_summary></msms_pipeline_analysis>\n"
with staged("--labs", 1) as mesh:
    (folder := mesh.folder / "watched").mkdir()
    (folder / "run.mgf").write_text("".join(mgf(it, SCANS=scan) for scan, it in enumerate(PEPTIDES, 101)))
    (folder / "run.pepXML").write_text(RAW)
    if "copied" not in sys.argv:
        (folder / "psm.tsv").write_text(FILTERED)
    start_watch(mesh, folder, log := mesh.folder / "watch.log", "--settle", 5, "--prefiltered")
    if "copied" in sys.argv:
        time.sleep(2)
        (folder / "psm.tsv").write_text(FILTERED)
    until("the run is deposited or held", lambda: listed(mesh) or "is held" in log.read_text())
    if "control" not in sys.argv:
        (folder / "psm.tsv").touch()
    within(8, lambda: listed(mesh))
    await_count(mesh, "lab-0000", len(listed(mesh)))
    print(log.read_text().replace(f"{folder}/", ""))
    print("saved, although the filter rejected them:", rejected := [it for it in PEPTIDES[ACCEPTED:] if hits_of(mesh, it)])
sys.exit(bool(rejected))
