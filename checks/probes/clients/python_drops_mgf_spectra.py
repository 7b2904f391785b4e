"""python/README.md: a faulty spectrum is a `SpectrumError` or is listed in `answer.skipped`; api.md has one set of rules for reading. The package's own MGF
reader drops entries without a word, or reads another precursor or charge, where the command line reads them or names the fault."""
import json, sys, tempfile
from pathlib import Path

from checks.harness.scene import staged
from checks.harness.spectra import library, mgf, peptide_number, spectrum_of
from checks.harness.users import await_count
from checks.harness.verdict import need
import spectramesh

a, b, c = (mgf(peptide_number(number), TITLE=title) for number, title in enumerate("abc"))
mz = spectrum_of(peptide_number(1))["precursor_mz"]
FILES = {
    "control": a + b + c,
    "two files with byte order marks, joined by cat": "\ufeff" + a + "\ufeff" + b + c,
    "an entry has lost its BEGIN IONS": a + b.replace("BEGIN IONS\n", "") + c,
    "the file is cut off inside a BEGIN IONS": a + b + "BEGIN IO",
    "the markers of an entry are in lower case": a + b.replace("BEGIN IONS", "begin ions").replace("END IONS", "end ions") + c,
    "Mascot's charge in PEPMASS, under a default": "CHARGE=3+\n" + a + mgf(peptide_number(1), TITLE="b", PEPMASS=f"{mz} 1000 2+", CHARGE=None) + c,
    "Mascot's second PEPMASS, of a co-isolated ion": a + b.replace("CHARGE", f"PEPMASS={mz + 0.7}\nCHARGE") + c,
}
with staged("--labs", 1) as mesh, tempfile.TemporaryDirectory() as scratch:
    need("the library is saved", mesh.deposit(0, library(range(3)).encode()) == 201)
    await_count(mesh, "lab-0000", 1)
    client, silent = spectramesh.Client.from_mesh(mesh.folder), []
    for case, text in FILES.items():
        (path := Path(scratch, "run.mgf")).write_text(text, encoding="utf-8")
        done = mesh.run("search", path, "--json", "--deadline-ms", 5000)
        of_command = {each["id"]: len(each["hits"]) for each in json.loads(done.stdout)["results"]} if done.returncode == 0 else "an error"
        try:
            of_python = {result.id: len(result.hits) for result in client.search(path, deadline_ms=5000)}
        except spectramesh.SpectrumError:
            of_python = "an error"
        is_silent = of_python not in (of_command, "an error")
        silent += [case] * is_silent
        print(f"{'DIFFERS' if is_silent else 'holds  '} {case}: hits from the command {of_command}, from Python {of_python}")
need("the control holds", "control" not in silent)
sys.exit(bool(silent))
