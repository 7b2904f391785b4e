"""studies.md: `not_searchable` means that "the search could not have found it".

The labs hold a protein's peptides only at charge 5. A sample has three perfect spectra of them at charge 2, which no search of it could match.
In the control no lab holds them at all."""
from checks.harness.scene import staged
from checks.harness.spectra import PROTON, library, mgf, peptide_number, spectrum_of
from checks.harness.users import await_count
from checks.harness.verdict import need
from checks.probes.kits.science_kit import CONTROL, conclude, fasta, identify, table, written


def at_charge_5(peptide: str) -> str:
    return mgf(peptide, SEQ=peptide, CHARGE="5+", PEPMASS=(spectrum_of(peptide)["precursor_mz"] - PROTON) * 2 / 5 + PROTON)


with staged("--labs", 1) as mesh:
    out, hosts, own = mesh.folder, range(1000, 1100), [peptide_number(each) for each in (31, 32, 33)]
    need("the library is saved", mesh.deposit(0, (library(hosts) + "".join([] if CONTROL else map(at_charge_5, own))).encode()) == 201)
    await_count(mesh, "lab-0000", 1)
    run = written(out / "swab.mgf", (mgf(each, TITLE=each) for each in [*map(peptide_number, hosts), *own]))
    identify(mesh, out / "results", run, "--look-up-proteins", "--fasta", fasta(out / "virus.fasta", {"virus": "".join(own)}),
             "--background", fasta(out / "host.fasta", {"host": "".join(map(peptide_number, hosts))}))
    (row,) = table(out / "results/samples.tsv")
print(row["proteins"], row["state"], repr(row["reason"]))
conclude(row["state"] == "not_detected" and "a positive sample is `not_detected`, though no held spectrum has a charge that it could have")
