"""variants.md: Python's `variants` "gives the same candidates" as the command, and "a tolerance over 0.05 Da is refused". With `as_of=` an earlier
search, its second search takes over that search's `min_score` and `k`, which the command leaves out. So it finds fewer variants, or none, and says
`complete`. An earlier `fragment_da` of 0.5 is used, and not refused. With `control`, the earlier search has the default options.
"""

import csv
import sys
import tempfile
from pathlib import Path

import spectramesh

from checks.harness.scene import staged
from checks.harness.spectra import entry, mgf, peptide_number, spectrum_of
from checks.harness.users import await_count
from checks.harness.verdict import need


def impure(peptide):
    """A library's entry with some foreign peaks."""
    pure = spectrum_of(peptide)
    return entry(peptide, pure["precursor_mz"], {"mz": pure["mz"] + [160.5 + 37 * nth for nth in range(20)], "intensity": pure["intensity"] + [100] * 20})


held, differs = [peptide_number(number) for number in range(20)], False
with staged("--labs", 1) as mesh, tempfile.TemporaryDirectory() as scratch:
    need("the library is saved", mesh.deposit(0, b"".join(map(impure, held))) == 201)
    await_count(mesh, "lab-0000", 1)
    (fasta := Path(scratch, "known.fasta")).write_text("".join(f">P{number}\nMK{it}AAK\n" for number, it in enumerate(held)))
    (run := Path(scratch, "run.mgf")).write_text("".join(mgf(it[:5] + ("W" if it[5] != "W" else "A") + it[6:], TITLE=it) for it in held))
    client, saved, out = spectramesh.Client.from_mesh(mesh.folder), Path(scratch, "earlier.json"), Path(scratch, "out")
    for name, value in [("k", 10)] if "control" in sys.argv else [("min_score", 0.7), ("fragment_da", 0.5)]:
        need("the earlier search is saved", mesh.run("search", run, "-k" if name == "k" else "--" + name.replace("_", "-"), value, "-o", saved).returncode == 0)
        done = mesh.run("identify", run, "--variants", "--fasta", fasta, "--as-of", saved, "-o", out)
        of_command = "refused" if done.returncode else sum(row["confident"] == "true" for row in csv.DictReader(open(out / "variants.tsv"), delimiter="\t"))
        try:
            of_python = sum(it.confident for it in client.variants(run, fasta, as_of=client.search(run, **{name: value})))
        except (spectramesh.MeshError, ValueError):
            of_python = "refused"
        print(f"after a search with {name} {value}, confident variants: the command {of_command}, Python {of_python}")
        differs |= of_command != of_python
sys.exit(differs)
