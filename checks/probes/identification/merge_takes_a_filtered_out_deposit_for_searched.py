"""studies.md: `not_detected` means that "a lab that this file covered holds" a specific peptide, and otherwise the state is `not_searchable`, of which
"absence proves nothing". If the runs "covered different labs or deposits", the merge "names each such lab in a warning".

Two samples both have a virus's peptides, and are identified one after the other with `--where origin=clinical`. In between, the curator corrects the only
deposit with those peptides to `synthetic`, so the second sample is not searched against them. The merge must not call the virus `not_detected` in it.
With `control` there is no correction, and the second sample lacks the peptides: it must then be `not_detected`."""
import json
import sys
import time

from checks.harness.launcher import run
from checks.harness.scene import staged
from checks.harness.spectra import library, mgf, peptide_number
from checks.harness.users import await_count
from checks.harness.verdict import need
from checks.probes.kits.science_kit import CONTROL, fasta, identify, table, written

# Section 11 of the contract puts the look-up of proteins behind a flag.
LOOK_UP = ["--look-up-proteins"] * ("--look-up-proteins" in run("identify", "--help").stdout)

of_virus, of_host = range(4), range(100, 160)
with staged("--labs", 1) as mesh:
    home, lab = mesh.folder, ("--lab", "lab-0000")
    for name, numbers in ("virus", of_virus), ("host", of_host):
        need("a library is saved", mesh.run("deposit", written(home / f"{name}.mgf", [library(numbers)]), "--origin", "clinical", *lab).returncode == 0)
    await_count(mesh, "lab-0000", 2)
    protein = lambda numbers: "".join(map(peptide_number, numbers))
    flags = *LOOK_UP, "--fasta", fasta(home / "virus.fasta", {"SPIKE": protein(of_virus)}), "--background", fasta(home / "host.fasta", {"H": protein(of_host)})

    def search(name: str, numbers: list[int]) -> None:
        sample = written(home / f"{name}.mgf", [mgf(peptide_number(it), TITLE=it) for it in numbers])
        identify(mesh, home / name, sample, *flags, "--where", "origin=clinical")

    search("a", [*of_virus, *of_host[:30]])
    if not CONTROL:
        need("the correction is confirmed", mesh.run("lab", "context", 1, "--origin", "synthetic", *lab).returncode == 0)
        time.sleep(11)
    search("b", [*of_host[30:], *(() if CONTROL else of_virus)])
    states = lambda folder: {row["file"].rsplit("/")[-1]: row["state"] for row in table(home / folder / "samples.tsv")}
    print("the runs by themselves:", states("a"), states("b"))
    need("the first sample has the virus", states("a") == {"a.mgf": "detected"})
    done = run("identify", "--merge", home / "a", home / "b", "-o", home / "study", "--require-complete")
    print(f"the merge exits with {done.returncode}:\n{done.stderr}".replace(f"{home}/", ""))
    if not (home / "study/samples.tsv").exists():
        sys.exit(CONTROL or "lab-0000" not in done.stderr)
    summary, merged = json.loads((home / "study/summary.json").read_text()), states("study")
    print("merged:", merged, {name: summary.get(name) for name in ("status", "uneven_coverage", "coverage_differences")})
sys.exit(merged["b.mgf"] != ("not_detected" if CONTROL else "not_searchable") or (not CONTROL and "lab-0000" not in summary.get("coverage_differences", {})))
