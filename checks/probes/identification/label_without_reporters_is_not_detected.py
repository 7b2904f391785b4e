"""studies.md: if "the search could not have found it", the state is `not_searchable`.

The labs hold only plain peptides. A dimethylated run has the virus, and 200 labelled spectra, none of which can match. It also has 20 peptides
that the labelling has missed. With `control` it lacks those."""
from checks.harness.scene import staged
from checks.harness.spectra import PROTON, RESIDUES, WATER, library, mgf, peptide_number
from checks.harness.users import await_count
from checks.harness.verdict import need
from checks.probes.kits.science_kit import CONTROL, block, conclude, fasta, identify, table, written


def dimethylated(peptide: str) -> str:
    masses = [RESIDUES[each] + 28.0313 * (place in (0, len(peptide) - 1)) for place, each in enumerate(peptide)]
    peaks = [(ion + PROTON, 100) for cut in range(1, len(masses)) for ion in (sum(masses[:cut]), sum(masses[cut:]) + WATER)]
    return block(peptide, (sum(masses) + WATER) / 2 + PROTON, 2, peaks)


with staged("--labs", 1) as mesh:
    out, own, hosts = mesh.folder, [*map(peptide_number, range(10))], [*map(peptide_number, range(10, 200))]
    need("the library is saved", mesh.deposit(0, library(range(200)).encode()) == 201)
    await_count(mesh, "lab-0000", 1)
    run = written(out / "swab.mgf", [*map(dimethylated, own + hosts), *(mgf(it, TITLE="missed") for it in hosts[: 0 if CONTROL else 20])])
    identify(mesh, out / "results", run, "--look-up-proteins", "--fasta", fasta(out / "virus.fasta", {"virus": "".join(own)}),
             "--background", fasta(out / "host.fasta", {"host": "".join(hosts)}))
    (row,) = table(out / "results/samples.tsv")
conclude(row["state"] == "not_detected" and "a positive sample is `not_detected`, though none of its labelled spectra could match")
