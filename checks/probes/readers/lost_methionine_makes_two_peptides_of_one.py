"""The contract: a peptide's identity is one string, "whichever way the file spelt a known modification". outbreak.md, of `lookup`: "Any notation
that a deposit may use will do", and "The counts are exact over the covered labs".

Two labs deposit the same protein N-termini, spelt alike as [Met-loss+Acetyl]-M..., one in a library and one in a run's table. A look-up must find both
labs, and the second deposit must not cost `identify` its matches. With `control`, both write [Acetyl]- and leave the methionine out."""
import csv
import json
import sys

from checks.harness.scene import staged
from checks.harness.spectra import PROTON, RESIDUES, WATER, peptide_number
from checks.harness.users import await_count
from checks.harness.verdict import need
from checks.probes.kits.unidentified_runs import curate

CHAINS = ["A" + peptide_number(number) for number in range(10)]
spelt = lambda chain: f"[Acetyl]-{chain}" if "control" in sys.argv else f"[Met-loss+Acetyl]-M{chain}"


def entry(chain: str, seed: int, head: str) -> str:
    masses = [RESIDUES[residue] + 42.010565 * (place == 0) for place, residue in enumerate(chain)]
    ions = sorted(mz for cut in range(1, len(chain)) for mz in (sum(masses[:cut]) + PROTON, sum(masses[cut:]) + WATER + PROTON))
    peaks = "".join(f"{mz:.4f} {50 + place * 7 % 40 + place * seed % 5}\n" for place, mz in enumerate(ions))
    return f"BEGIN IONS\n{head}\nPEPMASS={(sum(masses) + WATER) / 2 + PROTON:.5f}\nCHARGE=2+\n{peaks}END IONS\n"


with staged("--labs", 2) as mesh:
    library, run, table, queries = (mesh.folder / name for name in ("library.mgf", "run.mgf", "run.tsv", "queries.mgf"))
    library.write_text("".join(entry(chain, 1, f"SEQ={spelt(chain)}") for chain in CHAINS))
    run.write_text("".join(entry(chain, 2, f"SCANS={scan}") for scan, chain in enumerate(CHAINS, 1)))
    table.write_text("scan\tpeptide\tq\n" + "".join(f"{scan}\t{spelt(chain)}\t0\n" for scan, chain in enumerate(CHAINS, 1)))
    queries.write_text("".join(entry(chain, 3, f"TITLE={chain}") for chain in CHAINS))

    def verdicts() -> list[str]:
        need("identify succeeds", mesh.run("identify", queries, "-o", mesh.folder / "results", "--require-complete").returncode == 0)
        with open(mesh.folder / "results/psms.tsv") as psms:
            return [row["verdict"] for row in csv.DictReader(psms, delimiter="\t")]

    need("the run is saved", curate(mesh, "deposit", run, "--identifications", table).returncode == 0)
    await_count(mesh, "lab-0000", 1)
    need("one lab makes all matches confident", verdicts() == ["confident"] * 10)
    need("the library is saved", curate(mesh, "deposit", library, lab=1).returncode == 0)
    await_count(mesh, "lab-0001", 1)
    print("verdicts with both labs:", after := verdicts())
    found = {}
    for peptide in (spelt(CHAINS[0]), f"[Acetyl]-{CHAINS[0]}"):
        answer = json.loads(mesh.run("lookup", peptide, "--json", "--deadline-ms", 5000).stdout)
        need("the look-up is complete", answer["status"] == "complete")
        found[peptide] = [it["lab"] for it in answer["labs"]]
    print("labs that a look-up finds:", found)
sys.exit(after != ["confident"] * 10 or any(len(labs) != 2 for labs in found.values()))
