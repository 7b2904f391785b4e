"""CTX-1, CTX-5, CTX-6: a filter finds the deposits that have the value, and an SDRF's term counts by its name.

The SDRF has `NT=Nipah virus;AC=NCBITaxon_121791`, as the ontologies' own pages spell it, or a bare number, or an empty `AC=`. The deposit gets no warning,
but `--where "organism=Nipah virus"` is `complete` without it. With `control`, the accession is `NCBITaxon:121791`."""
import json
import sys

from checks.harness.scene import staged
from checks.harness.spectra import peptide_number
from checks.harness.users import await_count
from checks.harness.verdict import need
from checks.probes.kits.sdrf import context_of

with staged("--labs", 1) as mesh:
    hidden = []
    for nth, accession in enumerate(["NCBITaxon:121791"] if "control" in sys.argv else ["NCBITaxon_121791", "121791", ""]):
        context, is_told = context_of(mesh, nth, f"characteristics[organism]\tcomment[data file]\nNT=Nipah virus;AC={accession}\trun{nth}.raw\n")
        if not is_told:
            await_count(mesh, "lab-0000", len(mesh.at_lab(0, "/v1/deposits")[1]["deposits"]))
            answer = json.loads(mesh.run("lookup", peptide_number(nth), "--where", "organism=Nipah virus", "--json", "--deadline-ms", 5000).stdout)
            need("the look-up is complete", answer["status"] == "complete")
            hidden += [] if answer["labs"] else [context]
print("not found:", hidden)
sys.exit(bool(hidden))
