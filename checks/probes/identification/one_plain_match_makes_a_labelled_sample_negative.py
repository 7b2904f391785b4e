"""studies.md: `not_detected` means that a lab holds a peptide "in a form that the file could have". If "the search could not have found it",
the state is `not_searchable`.

The labs hold only plain tryptic peptides. A TMT run has the virus, and 200 labelled spectra, none of which can match. It also has one unlabelled peptide,
as is carried over from an earlier run. With `control` it lacks that one."""
from checks.harness.scene import staged
from checks.harness.spectra import PROTON, RESIDUES, WATER, library, mgf, peptide_number
from checks.harness.users import await_count
from checks.harness.verdict import need
from checks.probes.kits.science_kit import CONTROL, block, conclude, fasta, identify, table, written

REPORTERS = [(mz, 100) for mz in (126.12773, 127.12476, 128.13443, 129.13147, 130.14114, 131.13818)]


def with_tmt(peptide: str) -> str:
    masses = [RESIDUES[each] + 229.162932 * (place in (0, len(peptide) - 1)) for place, each in enumerate(peptide)]
    peaks = [(ion + PROTON, 100) for cut in range(1, len(masses)) for ion in (sum(masses[:cut]), sum(masses[cut:]) + WATER)]
    return block(peptide, (sum(masses) + WATER) / 2 + PROTON, 2, peaks + REPORTERS)


with staged("--labs", 1) as mesh:
    out, own, hosts = mesh.folder, [*map(peptide_number, range(10))], [*map(peptide_number, range(10, 200))]
    need("the library is saved", mesh.deposit(0, library(range(200)).encode()) == 201)
    await_count(mesh, "lab-0000", 1)
    run = written(out / "swab.mgf", [*map(with_tmt, own + hosts), *([] if CONTROL else [mgf(hosts[0], TITLE="carried over")])])
    warnings = identify(mesh, out / "results", run, "--look-up-proteins", "--fasta", fasta(out / "virus.fasta", {"virus": "".join(own)}),
                        "--background", fasta(out / "host.fasta", {"host": "".join(hosts)}))["warnings"]
    (row,) = table(out / "results/samples.tsv")
print(row["proteins"], row["state"], repr(row["reason"]), "warnings:", warnings)
conclude(row["state"] == "not_detected" and "a positive sample is `not_detected`, though none of its labelled spectra could match")
