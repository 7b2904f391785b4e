"""A top k has "no duplicates". searching.md: "A run is deposited once."

`deposit` is given a copy of what the lab has: the same library in gzip, or the same run converted. No fault is needed.
Each must get the first number or a question, and another run must still be taken unasked. With `control` the copies have the same bytes."""
import gzip
import sys

from checks.harness.scene import staged
from checks.harness.spectra import library, peptide_number, spectrum_of
from checks.harness.verdict import need, unstaged
from checks.probes.kits.watch_story import WRITERS

CONTROL = "control" in sys.argv
sys.excepthook = lambda *error: unstaged(repr(error[1]))
with staged("--labs", 1) as mesh:
    def deposit(name, content, table=None):
        (file := mesh.folder / name).write_bytes(content if isinstance(content, bytes) else content.encode())
        table and file.with_suffix(".tsv").write_text(table)
        return mesh.run("deposit", file, *["--identifications", file.with_suffix(".tsv")] * bool(table), "--lab", "lab-0000")

    def run(nth, kind):
        return WRITERS[kind]([peptide_number(number) for number in range(100 * nth, 100 * nth + 50)])

    pairs = {"gzip": [("a.mgf", library(range(50))), ("a.mgf.gz", gzip.compress(library(range(50)).encode()))],
             "converted": [("b.mzML", run(1, "mzML"), run(1, "tsv")), ("b.mgf", run(1, "mgf"), run(1, "tsv"))]}
    faults = 0
    for nth, (how, (first, copy)) in enumerate(pairs.items()):
        need(f"the first is taken: {(done := deposit(*first)).stderr}", done.returncode == 0)
        done = deposit(*(("again-" + first[0], *first[1:]) if CONTROL else copy))
        status, answer = mesh.search([spectrum_of(peptide := peptide_number(100 * nth))], distinct="spectrum", deadline_ms=3000)
        need("the answer is complete", status == 200 and answer["status"] == "complete")
        hits = [(hit["deposit"], hit["index"]) for hit in answer["results"][0]["hits"] if hit["peptide"] == peptide]
        faults += len(hits) != 1
        print(f"{how}: exit {done.returncode}, {(done.stdout + done.stderr).strip()!r}. The one spectrum is found as {hits}")
    faults += deposit("d.mzML", run(3, "mzML"), run(3, "tsv")).returncode != 0
sys.exit(bool(faults))
