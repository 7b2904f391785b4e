"""identifying.md: results.ssl has "the identified matches, from which Skyline builds a library". BiblioSpec (SslReader.h, PwizReader.cpp) reads its
column `scan` so: `index=N` is the Nth spectrum of the file; a number is made into an id, which works for Thermo's ids and not for those of Waters;
any other text is an id. We copy an mzML's id `index=N`, which is no longer its place once msconvert has filtered the run, so Skyline takes another
spectrum's peaks for the peptide. And we cut Waters' `function=2 process=0 scan=7` to 7, which each function has.

The control has Thermo's ids, and ids `index=N` without gaps."""
import csv
import sys

from checks.harness.scene import staged
from checks.harness.spectra import library, peptide_number
from checks.harness.users import await_count
from checks.harness.verdict import need
from checks.probes.kits.mzml_kit import mzml

THERMO, WATERS, PEAK_LIST, COUNT = 1000768, 1000769, 1000774, 150
RUNS = {"filtered": (PEAK_LIST, lambda it: f"index={it + it // 10 + 1}"), "waters": (WATERS, lambda it: f"function={2 + it % 3} process=0 scan={1 + it // 3}")}
if "control" in sys.argv:
    RUNS = {"whole": (PEAK_LIST, lambda it: f"index={it}"), "thermo": (THERMO, lambda it: f"controllerType=0 controllerNumber=1 scan={2 * it + 1}")}


def found_by_bibliospec(scan, spectra, id_format):
    if scan.startswith("index="):
        return dict(enumerate(spectra.values())).get(int(scan[6:]))
    if scan.isdigit():
        return spectra.get({THERMO: f"controllerType=0 controllerNumber=1 scan={scan}", PEAK_LIST: f"index={scan}"}.get(id_format))
    return spectra.get(scan)


with staged("--labs", 1) as mesh:
    need("the library is saved", mesh.deposit(0, library(range(COUNT)).encode()) == 201)
    await_count(mesh, "lab-0000", 1)
    is_right = True
    for name, (id_format, id_of) in RUNS.items():
        spectra, out = {id_of(it): peptide_number(it) for it in range(COUNT)}, mesh.folder / name
        (run := mesh.folder / f"{name}.mzML").write_text(mzml(spectra, id_format))
        need("identify works", mesh.run("identify", run, "-o", out, "--deadline-ms", 10000).returncode == 0)
        psms, rows = ([*csv.DictReader((out / file).open(), delimiter="\t")] for file in ("psms.tsv", "results.ssl"))
        need("all are identified", [row["identified"] for row in psms] == ["true"] * COUNT)
        found = [found_by_bibliospec(row["scan"], spectra, id_format) for row in rows]
        right = sum(peptide == row["sequence"] for peptide, row in zip(found, rows))
        print(
            f"{name}: of {len(rows)} rows, {right} find their spectrum, {found.count(None)} none, and {len(rows) - right - found.count(None)} another peptide's"
        )
        is_right &= right == COUNT
sys.exit(not is_right)
