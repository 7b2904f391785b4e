"""formats.md: MaxQuant's `msms.txt` needs no editing: "Pass `--prefiltered`, and name the fixed modifications." MaxQuant leaves isobaric labels out of
`m/z` as well as out of `Mass`. Every row then lies over 25 m/z from its spectrum, so the table of a TMT run is refused, although the label is named. With
`control`, `m/z` has the labels. With `workaround`, that column is left unread."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import PROTON, RESIDUES, WATER, peptide_number
from checks.harness.users import listed

TMT, run, table = 229.162932, "", "Raw file\tScan number\tSequence\tModifications\tModified sequence\tCharge\tm/z\tMass\tReverse\n"
for scan in range(1, 51):
    masses = [RESIDUES[it] for it in (peptide_number(scan))]
    bare = sum(masses) + WATER
    masses[0] += TMT
    masses[-1] += TMT
    ions = sorted(ion for cut in range(1, len(masses)) for ion in (sum(masses[:cut]) + PROTON, sum(masses[cut:]) + WATER + PROTON))
    measured = bare / 2 + TMT + PROTON
    run += f"BEGIN IONS\nPEPMASS={measured:.5f}\nCHARGE=2+\nSCANS={scan}\n" + "".join(f"{ion:.4f} {50 + n}\n" for n, ion in enumerate(ions)) + "END IONS\n"
    stated = measured if "control" in sys.argv else bare / 2 + PROTON
    table += f"run\t{scan}\t{peptide_number(scan)}\tUnmodified\t_{peptide_number(scan)}_\t2\t{stated:.5f}\t{bare:.5f}\t\n"
with staged("--labs", 1) as mesh:
    (mesh.folder / "run.mgf").write_text(run), (mesh.folder / "msms.txt").write_text(table)
    done = mesh.run(
        "deposit",
        mesh.folder / "run.mgf",
        "--identifications",
        mesh.folder / "msms.txt",
        "--prefiltered",
        "--fixed-modification",
        "TMT6plex@K,N-term",
        "--lab",
        "lab-0000",
        *(["--column", "precursor_mz=none"] if "workaround" in sys.argv else []),
    )
    print(done.stdout, done.stderr)
    saved = [row["spectra"] for row in listed(mesh)]
sys.exit(saved != [50])
