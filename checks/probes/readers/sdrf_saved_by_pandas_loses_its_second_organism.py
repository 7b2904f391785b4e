"""G12. CTX-6: "`--sdrf` gives a file its own rows". CTX-1: with `where`, hits are exact over the deposits that match.

An SDRF repeats a column for a second value. pandas adds `.1` to the second header. That column must be read, or the curator must be told.
With `control` both headers are as the standard has them."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import peptide_number, spectrum_of
from checks.harness.users import await_count
from checks.harness.verdict import need
from checks.probes.kits.sdrf import context_of

SECOND = "characteristics[organism]" + ("" if "control" in sys.argv else ".1")
SHEET = f"source name\tcharacteristics[organism]\t{SECOND}\tcomment[data file]\ns\tHomo sapiens\tPlasmodium falciparum\trun1.raw\n"

with staged("--labs", 1) as mesh:
    if context_of(mesh, 1, SHEET)[1]:
        sys.exit(0)
    await_count(mesh, "lab-0000", 1)
    status, answer = mesh.search([spectrum_of(peptide_number(1))], where={"organism": ["Plasmodium falciparum"]}, deadline_ms=3000)
    need("a complete answer", status == 200 and answer["status"] == "complete")
    print("a search for the parasite has", len(hits := answer["results"][0]["hits"]), "hits")
sys.exit(not hits)
