"""identifying.md: depositing a table of `identify` "takes the matches that are `identified`", and "Do not filter on `q_value` alone".
formats.md, of our own tables: "Matches that are not confident are left out."

`lab watch --search` labels a run with `spectramesh identify`. Twenty of its spectra fit two isomers equally well, so they are `weak`, and the isomer
that is named is the wrong one. Only the identified matches may be saved. With `control`, the search removes psm_utils.tsv from its results."""
import csv
import json
import sys

from checks.harness.machine import BINARY
from checks.harness.scene import staged
from checks.harness.spectra import entry, library, mgf, peak_lines, peptide_number, spectrum_of
from checks.harness.users import await_count, listed
from checks.harness.verdict import need
from checks.probes.kits.unidentified_runs import curate


def swapped(peptide: str) -> str:
    return peptide[:4] + peptide[5] + peptide[4] + peptide[6:]


def common_ions(peptide: str) -> dict:
    own, other = spectrum_of(peptide), spectrum_of(swapped(peptide))
    kept = [(mz, height) for mz, height in zip(own["mz"], own["intensity"]) if any(abs(mz - it) < 0.001 for it in other["mz"])]
    return {**own, "mz": [it[0] for it in kept], "intensity": [it[1] for it in kept]}


doubtful = [peptide for peptide in map(peptide_number, range(1000, 1040)) if swapped(peptide) != peptide][:20]
with staged("--labs", 2) as mesh:
    isomers = b"".join(entry(name, spectrum["precursor_mz"], spectrum) for peptide in doubtful for spectrum in [common_ions(peptide)]
                       for name in (swapped(peptide), peptide))
    need("the library is saved", mesh.deposit(1, library(range(300)).encode() + isomers) == 201)
    await_count(mesh, "lab-0001", 1)
    (folder := mesh.folder / "runs").mkdir()
    text = "".join(mgf(peptide_number(number), TITLE=f"clear {number}") for number in range(300))
    for peptide, spectrum in zip(doubtful, map(common_ions, doubtful)):
        text += f"BEGIN IONS\nTITLE=doubtful {peptide}\nPEPMASS={spectrum['precursor_mz']}\nCHARGE=2+\n{peak_lines(spectrum)}END IONS\n"
    (folder / "run.mgf").write_text(text)
    search = f'"{BINARY}" identify "$1" -o "$2" --mesh "{mesh.folder}"' + (' && rm "$2/psm_utils.tsv"' if "control" in sys.argv else "")
    need("the run is deposited", curate(mesh, "lab", "watch", folder, "--once", "--settle", 0, "--search", search).returncode == 0)
    with open(folder / "run.psms.tsv") as table:
        rows = list(csv.DictReader(table, delimiter="\t"))
    identified = sum(row["identified"] == "true" for row in rows)
    need("the doubtful spectra are weak", identified == 300 and all(row["verdict"] == "weak" for row in rows[300:]))
    await_count(mesh, "lab-0000", 1)
    held = lambda peptide: "lab-0000" in [it["lab"] for it in json.loads(mesh.run("lookup", peptide, "--json", "--deadline-ms", 5000).stdout)["labs"]]
    saved = listed(mesh)[0]["spectra"]
    print(f"{identified} matches are identified, and {saved} were saved. Wrong isomers that the lab now holds: {sum(map(held, map(swapped, doubtful)))}")
sys.exit(saved != identified)
