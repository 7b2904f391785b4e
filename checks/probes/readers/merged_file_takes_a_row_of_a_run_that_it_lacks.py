"""formats.md: if the file's titles have one of the table's runs, "the matches of runs that the file lacks are problems", and `run` and `run.raw` are one run.
The file merges runs a and c, and the table has a and b, in another form of title. A row of b is saved on a spectrum of c. In the control the forms are the same."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number
from checks.harness.verdict import need
from checks.probes.kits.table_kit import is_saved, saved_as

DOTTED, LABELLED = "{0}.{1}.{1}.2", "{0}.raw scan={1}"
with staged("--labs", 1) as mesh:
    def is_misnamed(form, number):
        of_a, of_c = peptide_number(number), peptide_number(number + 1)
        of_b = of_c[-2::-1] + "K"
        run = mgf(of_a, TITLE=DOTTED.format("a", 101), SCANS=101) + mgf(of_c, TITLE=DOTTED.format("c", 102), SCANS=102)
        rows = [("title", "peptide", "q-value"), (form.format("a", 101), of_a, 0), (form.format("b", 102), of_b, 0)]
        saved = is_saved(mesh, run, rows, "--skip-invalid") and saved_as(mesh, of_c)
        print("the spectrum of", of_c, "is saved as", saved)
        return saved == of_b

    need("control: in the file's own form the row is left out", not is_misnamed(DOTTED, 0))
    sys.exit(is_misnamed(LABELLED, 10))
