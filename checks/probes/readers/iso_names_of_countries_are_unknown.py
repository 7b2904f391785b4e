"""context.md: "All countries are known by their English names and their ISO codes."

22 of the 249 English names of ISO 3166-1 are not, such as "Tanzania, United Republic of", and neither is "Republic of the Congo". A deposit that has one
is saved without a warning, and a look-up with that country's code is `complete` without it. A warning in the receipt would do. With `control` the names
are spelt as the vocabulary has them."""
import json
import sys
from urllib.parse import quote

from checks.harness.client import call
from checks.harness.scene import staged
from checks.harness.spectra import library, peptide_number
from checks.harness.verdict import need

NAMES = {"TZ": "Tanzania, United Republic of", "KR": "Korea, Republic of", "IR": "Iran, Islamic Republic of",
         "CG": "Republic of the Congo", "VE": "Venezuela, Bolivarian Republic of"}
if "control" in sys.argv:
    NAMES = {"TZ": "Tanzania", "KR": "South Korea", "IR": "Iran", "CG": "Congo", "VE": "Venezuela"}

with staged("--labs", 1) as mesh:
    lost = []
    for nth, (code, name) in enumerate(NAMES.items()):
        peptide, text = peptide_number(nth), library([nth]).encode()
        status, receipt = mesh.at_lab(0, f"/v1/deposits?name=a.mgf&country={quote(name)}", text)
        need("the lab answers", status in (201, 400))
        request = {"sequences": [peptide], "deadline_ms": 5000, "where": {"country": [code]}}
        answer = call(mesh.layout["gateways"][0] + "/v1/peptides", mesh.token(0), json.dumps(request).encode())[1] or {}
        need("a look-up is complete", answer.get("status") == "complete")
        if status == 201 and not receipt.get("warnings") and not answer["results"][0]["labs"]:
            lost.append(name)
    print("saved without a warning, and not found by the country's code:", lost)
sys.exit(bool(lost))
