"""studies.md: `--merge` "writes what one run of all their files would have written", and runs that "differ in `--fdr`, `--fasta` or `--background`"
fail "unless you give it the ones that you want". variants.md: with the host's proteins in `--background`, a host's peptide is no confident variant.

Two samples have only the host's peptides, each one residue away from one of the pathogen's. Each is searched with `--variants --fasta`, and the merge
gets the background. It must not write confident variants that the joint run refutes. It may leave the variants out, or refuse, if it says why and still merges
runs that had that background. With `control` the runs have the background too."""
import json
import sys

from checks.harness.launcher import run
from checks.harness.scene import staged
from checks.harness.spectra import library, mgf, peptide_number
from checks.harness.users import await_count
from checks.harness.verdict import need
from checks.probes.kits.science_kit import CONTROL, identify, written
from checks.probes.kits.variants_kit import confident_variants, mutant, proteins_of

of_virus = [peptide_number(number) for number in range(20)]
of_host = [mutant(it) for it in of_virus]
with staged("--labs", 1) as mesh:
    home = mesh.folder
    need("the library is saved", mesh.deposit(0, library(range(20)).encode()) == 201)
    await_count(mesh, "lab-0000", 1)
    fasta = "--fasta", written(home / "virus.fasta", [proteins_of(of_virus)])
    background = "--background", written(home / "host.fasta", [proteins_of(of_host)])
    files = [written(home / f"sample{n}.mgf", [mgf(it, TITLE=it) for it in of_host[n::2]]) for n in range(2)]
    identify(mesh, home / "joint", *files, "--variants", *fasta, *background)
    need("the joint run refutes them all", not confident_variants(home / "joint"))

    def merged(name: str, *flags: object):
        for n, file in enumerate(files):
            identify(mesh, home / f"{name}{n}", file, "--variants", *fasta, *flags)
        return run("identify", "--merge", home / f"{name}0", home / f"{name}1", *fasta, *background, "-o", home / name)

    if merged("sound", *background).returncode or not (home / "sound/variants.tsv").exists():
        sys.exit("runs that had the background are not merged")
    done = merged("study", *background * CONTROL)
    print(f"the merge exits with {done.returncode}:\n{done.stderr}".replace(f"{home}/", ""))
    if not (home / "study/variants.tsv").exists():
        sys.exit("ariants" not in done.stderr)
    print("summary.json names the background:", "host.fasta" in json.dumps(json.loads((home / "study/summary.json").read_text())["settings"]))
    print(len(false := confident_variants(home / "study")), "of the host's 20 peptides are confident variants of the pathogen, and 0 in the joint run")
sys.exit(bool(false))
