"""Of the two negative states, only `not_searchable` says "Absence proves nothing". (docs/guide/studies.md)

The labs hold a protein's peptides only with TMT. A label-free sample has three perfect spectra of them, which no search of it could match.
In the control no lab holds them at all."""
import tempfile
from pathlib import Path

from checks.harness import launcher
from checks.harness.scene import staged
from checks.harness.spectra import PROTON, RESIDUES, WATER, library, mgf, peptide_number
from checks.harness.users import await_count
from checks.harness.verdict import need
from checks.probes.kits.science_kit import CONTROL, block, conclude, fasta, identify, table, written

# Section 11 of the contract puts the look-up of proteins behind a flag.
LOOK_UP = ["--look-up-proteins"] * ("--look-up-proteins" in launcher.run("identify", "--help").stdout)


def with_tmt(peptide):
    masses = [RESIDUES[each] + 229.162932 * (place in (0, len(peptide) - 1)) for place, each in enumerate(peptide)]
    peaks = [(ion + PROTON, 100) for cut in range(1, len(masses)) for ion in (sum(masses[:cut]), sum(masses[cut:]) + WATER)]
    return block(peptide, (sum(masses) + WATER) / 2 + PROTON, 2, peaks).replace("CHARGE", f"SEQ=[TMT6plex]-{peptide}[TMT6plex]\nCHARGE")


with staged("--labs", 1) as mesh, tempfile.TemporaryDirectory() as scratch:
    out, hosts, own = Path(scratch), range(1000, 1100), [peptide_number(each) for each in (31, 32, 33)]
    need("the library is saved", mesh.deposit(0, (library(hosts) + "".join([] if CONTROL else map(with_tmt, own))).encode()) == 201)
    await_count(mesh, "lab-0000", 1)
    run = written(out / "swab.mgf", (mgf(each, TITLE=each) for each in [*map(peptide_number, hosts), *own]))
    warnings = identify(mesh, out / "results", run, *LOOK_UP, "--fasta", fasta(out / "virus.fasta", {"virus": "".join(own)}),
                        "--background", fasta(out / "host.fasta", {"host": "".join(map(peptide_number, hosts))}))["warnings"]
    (row,) = table(out / "results/samples.tsv")
print(row["proteins"], row["state"], repr(row["reason"]), "warnings:", warnings)
conclude(
    row["state"] == "not_detected"
    and not row["reason"]
    and not warnings
    and "a positive sample is `not_detected`, though no held spectrum could have matched it"
)
