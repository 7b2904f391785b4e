"""identifying.md: to look for a pathogen, give its proteins with --fasta and the host's with --background.

A run has only the host's peptides, each one residue away from one of the pathogen's. None may be a confident variant of the pathogen.
With `control` the host's proteins are in the file of --fasta too.
"""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import library, mgf, peptide_number
from checks.harness.users import await_count
from checks.harness.verdict import need
from checks.probes.kits.science_kit import CONTROL, identify, written
from checks.probes.kits.variants_kit import confident_variants, mutant, proteins_of

of_virus = [peptide_number(number) for number in range(20)]
of_host = [mutant(it) for it in of_virus]
with staged("--labs", 1) as mesh:
    need("the library is saved", mesh.deposit(0, library(range(20)).encode()) == 201)
    await_count(mesh, "lab-0000", 1)
    virus = written(mesh.folder / "virus.fasta", [proteins_of(of_virus + of_host * CONTROL)])
    host = written(mesh.folder / "host.fasta", [proteins_of(of_host)])
    run = written(mesh.folder / "run.mgf", [mgf(it, TITLE=it) for it in of_host])
    identify(mesh, out := mesh.folder / "results", run, "--variants", "--fasta", virus, "--background", host)
    print(len(false := confident_variants(out)), "of the host's 20 peptides are confident variants of the pathogen")
sys.exit(bool(false))
