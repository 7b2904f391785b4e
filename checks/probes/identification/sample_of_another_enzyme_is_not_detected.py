"""studies.md: `not_detected` means that a lab holds a peptide "in a form that the file could have". If "the search could not have found it",
the state is `not_searchable`.

A sample with the virus is digested with Glu-C, as all its 200 confident matches show. The labs hold only the virus's tryptic peptides.
With `control` they hold none of its peptides."""
import re

from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number
from checks.harness.users import await_count
from checks.harness.verdict import need
from checks.probes.kits.science_kit import CONTROL, conclude, fasta, identify, table, written

tryptic = [*map(peptide_number, range(20))]
own = [it for it in re.findall("[^E]*E", "".join(tryptic)) if 6 < len(it) < 30]
hosts = [peptide_number(it)[:-1].replace("E", "A") + "E" for it in range(500, 700)]
with staged("--labs", 1) as mesh:
    out = mesh.folder
    need("the library is saved", mesh.deposit(0, "".join(mgf(it, SEQ=it) for it in hosts + tryptic * (not CONTROL)).encode()) == 201)
    await_count(mesh, "lab-0000", 1)
    run = written(out / "swab.mgf", (mgf(it, TITLE=it) for it in hosts + own))
    warnings = identify(mesh, out / "results", run, "--look-up-proteins", "--fasta", fasta(out / "virus.fasta", {"virus": "".join(tryptic)}),
                        "--background", fasta(out / "host.fasta", {"host": "E" + "".join(hosts)}))["warnings"]
    (row,) = table(out / "results/samples.tsv")
print(len(own), "spectra are the virus's:", row["state"], repr(row["reason"]), "warnings:", warnings)
conclude(row["state"] == "not_detected" and "a positive sample is `not_detected`, though its enzyme gives no peptide that is held")
