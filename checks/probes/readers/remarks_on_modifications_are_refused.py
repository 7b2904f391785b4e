"""formats.md: passing matches become entries. These tables have a column called `ptm` that adds nothing to their peptides, and must be deposited."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import RESIDUES, mgf, peptide_number
from checks.harness.verdict import need

RESIDUES.update(m=147.0354, c=160.03065)
PLAIN, PIN = "scan\tpeptide\tPTM\n1\t{0}\t{1}\n", "\tLabel\tScanNr\tptm\tPeptide\tProteins\nr_1_2_1\t1\t1\t{1}\tK.{0}.A\tP1\n"
SCENES = [(PLAIN, "A", ""), ("PSMId" + PIN, "A", "0.0"), ("id" + PIN, "A", "0.0"),
          (PLAIN, "Ac", "Carbamidomethylation"), (PLAIN, "A", "FALSE"), (PLAIN, "Am", "M57(Oxidation)"), (PLAIN, "Am", "Oxidation,M2")]
with staged("--labs", 1) as mesh:
    run, table, status = mesh.folder / "r.mgf", mesh.folder / "r.tsv", []
    for number, (form, front, remark) in enumerate(SCENES):
        peptide = front + peptide_number(number)
        run.write_text(mgf(peptide, SCANS=1))
        table.write_text(form.format(peptide.replace("m", "M[Oxidation]").replace("c", "C"), remark))
        fixed = ["--fixed-modification", "Carbamidomethyl@C"] * ("c" in front)
        done = mesh.run("deposit", run, "--identifications", table, "--prefiltered", *fixed, "--lab", "lab-0000")
        status.append(done.returncode)
        print(repr(remark), done.returncode, done.stderr[:200])
need("control: a blank column is passed over", status[0] == 0)
sys.exit(any(status))
