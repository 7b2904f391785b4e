"""formats.md: a table may be saved by R or by a spreadsheet, and an engine's own needs no editing.
Five sound tables are refused: three with R's row names, one without its last line break, and one of an older Crux, with average masses.
With `control`, each has the nearest form that is read."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import PROTON, peptide_number, spectrum_of
from checks.harness.users import listed
from checks.probes.kits.table_kit import run_of

COUNT, AVERAGE_OVER_LIGHTEST = 10, 1.00062
HEAD, ROW = "scan\tpeptide\tq-value", "{scan}\t{peptide}\t0.001"
CRUX = "scan\tcharge\tspectrum precursor m/z\tpeptide mass\txcorr score\tsequence\tq-value"
# The header, a row and the end of each table, and then those of its control.
FORMS = {
    "row names that are words": [(HEAD, "psm_{scan}\t" + ROW, "\n"), (HEAD, "{scan}\t" + ROW, "\n")],
    "row names, and a blank last cell": [(HEAD + "\tnote", "{scan}\t" + ROW + "\t" + note, "\n") for note in ("", "seen")],
    "row names, and proteins last": [(HEAD + "\t" + last, "{scan}\t" + ROW + "\tP1", "\n") for last in ("proteins", "note")],
    "no last line break": [(HEAD, ROW, ""), (HEAD, ROW, "\n")],
    "average masses": [(CRUX, "{scan}\t2\t{mz}\t{" + mass + ":.4f}\t3\t{peptide}\t0.001", "\n") for mass in ("average", "mass")],
}


def cells(scan, peptide):
    mz = spectrum_of(peptide)["precursor_mz"]
    return {"scan": scan, "peptide": peptide, "mz": mz, "mass": (mz - PROTON) * 2, "average": (mz - PROTON) * 2 * AVERAGE_OVER_LIGHTEST}


refused = []
with staged("--labs", 1) as mesh:
    for place, (name, forms) in enumerate(FORMS.items()):
        (head, row, end), peptides = forms["control" in sys.argv], [peptide_number(place * COUNT + it) for it in range(COUNT)]
        (run := mesh.folder / f"run{place}.mgf").write_text(run_of(peptides))
        (table := mesh.folder / "psms.tsv").write_text("\n".join([head, *(row.format(**cells(*it)) for it in enumerate(peptides, 1))]) + end)
        done = mesh.run("deposit", run, "--identifications", table, "--lab", "lab-0000")
        if done.returncode or listed(mesh)[-1]["spectra"] != COUNT:
            refused.append(name)
            print(f"{name}: {done.stderr.strip()[:400]}")
sys.exit(bool(refused))
