"""context.md: "Any other value matches only the same text". With `where`, the hits are exact over the deposits that match. So a search in `urine (1:10)`
must have no hit from `plasma (1:10)`: a dilution is no term of an ontology.

A lab that refuses such a value passes too. `control` writes `(1 in 10)`."""
import sys
from urllib.parse import quote

from checks.harness.scene import staged
from checks.harness.spectra import entry, query_of
from checks.harness.verdict import need

CASES = [("tissue", "plasma (1:10)", "urine (1:10)"), ("instrument", "Q Exactive (NCE:28)", "Orbitrap Fusion (NCE:28)")]

with staged("--labs", 1) as mesh:
    faults = 0
    for field, *values in CASES:
        deposits = {}
        for value in (value.replace(":", " in ") if "control" in sys.argv else value for value in values):
            status, receipt = mesh.at_lab(0, f"/v1/deposits?name=a.mgf&{field}={quote(value)}", f"# {value}\n".encode() + entry("LVNELTEFAK"))
            if status == 400 and ":" in value:
                continue
            need("the deposit is saved", status == 201)
            deposits[value] = receipt["deposit"]
        for value, deposit in deposits.items():
            status, answer = mesh.search([query_of("LVNELTEFAK")], distinct="spectrum", where={field: [value]}, deadline_ms=5000)
            need("the answer is complete", status == 200 and answer["status"] == "complete")
            found = [hit["deposit"] for hit in answer["results"][0]["hits"]]
            if found != [deposit]:
                faults += 1
                print(f"where {field} is {value!r}: hits from the deposits {found} of {deposits}")
    sys.exit(faults > 0)
