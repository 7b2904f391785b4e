"""formats.md: "Identifications belong to the runs that they name inside", else `run7.tsv` goes with `run7.mzML`; "In a file of several runs, the run file's name picks the matches."
Neither holds for a run whose name is not ASCII, such as Ölprobe.mgf or HeLa_1µg.mgf, and the errors ask for the very name that it has."""
import sys, tempfile
from pathlib import Path

from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number
from checks.harness.users import listed, start_watch
from checks.harness.verdict import need, within


def pepxml(runs):
    one = lambda run, peptide: (f'<msms_run_summary base_name="/data/{run}"><spectrum_query spectrum="{run}.1.1.2" start_scan="1" assumed_charge="2"><search_result>'
                                f'<search_hit hit_rank="1" peptide="{peptide}" protein="P1"><search_score name="qvalue" value="0"/></search_hit></search_result></spectrum_query></msms_run_summary>\n')
    return '<?xml version="1.0" encoding="UTF-8"?>\n<msms_pipeline_analysis>\n' + "".join(one(*it) for it in runs.items()) + "</msms_pipeline_analysis>\n"


with staged("--labs", 1) as mesh, tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch:
    (folder := Path(scratch, "runs")).mkdir()
    log, runs = Path(scratch, "log"), {run: peptide_number(number) for number, run in enumerate(["Oelprobe", "Ölprobe", "HeLa_1ug", "HeLa_1µg"])}
    for run, peptide in runs.items():
        (folder / f"{run}.mgf").write_text(mgf(peptide, SCANS=1))
    for run in ["Oelprobe", "Ölprobe"]:
        (folder / f"{run}.tsv").write_text(f"scan\tpeptide\tq-value\n1\t{runs[run]}\t0\n")
    (table := folder / "interact.pep.xml").write_text(pepxml({run: runs[run] for run in ["HeLa_1ug", "HeLa_1µg"]}), encoding="utf-8")
    start_watch(mesh, folder, log, "--settle", 1)
    within(30, lambda: len(listed(mesh)) == len(runs))
    by_hand = mesh.run("deposit", folder / "HeLa_1µg.mgf", "--identifications", table, "--lab", "lab-0000")
    print(log.read_text().replace(scratch, ""), "by hand:", by_hand.stdout, by_hand.stderr)
    print("not deposited:", left := set(runs) - {row["name"].removesuffix(".mgf") for row in listed(mesh)})
    need("control: the runs with ASCII names are deposited", not any(run.isascii() for run in left))
sys.exit(bool(left))
