"""`spectramesh.merge`: "What you leave out is taken from the runs." identifying.md: a peptide that the background has "counts for no group".

Two samples have only peptides that a virus shares with its host, and both runs had the background. A merge that names the same FASTA file, and leaves the
background out, must not call the virus `detected`. It may refuse, if it names the background. With `control` it leaves both files out."""
import sys

import spectramesh

from checks.harness.scene import staged
from checks.harness.spectra import library, mgf, peptide_number
from checks.harness.users import await_count
from checks.harness.verdict import need
from checks.probes.kits.science_kit import CONTROL, fasta, identify, written

with staged("--labs", 1) as mesh:
    home, shared = mesh.folder, [peptide_number(n) for n in range(8)]
    need("the library is saved", mesh.deposit(0, library(range(8)).encode()) == 201)
    await_count(mesh, "lab-0000", 1)
    virus = fasta(home / "virus.fasta", {"POLYMERASE": "".join(shared) + peptide_number(99)})
    for n in range(2):
        sample = written(home / f"sample{n}.mgf", [mgf(it, TITLE=it) for it in shared[n::2]])
        identify(mesh, home / f"run{n}", sample, "--fasta", virus, "--background", fasta(home / "host.fasta", {"H": "".join(shared)}))
    folders = [home / "run0", home / "run1"]
    if list(spectramesh.merge(folders).samples.state) != ["not_searchable"] * 2:
        sys.exit("a plain merge fails")
    try:
        merged = spectramesh.merge(folders, fasta=None if CONTROL else virus)
    except ValueError as refusal:
        sys.exit("background" not in str(refusal))
    print(
        merged.samples[["proteins", "state", "specific_peptides", "specificity"]],
        "\nwarnings of the background:",
        [it for it in merged.warnings if "background" in it],
    )
sys.exit("detected" in set(merged.samples.state))
