"""All countries are known by their English names and their ISO codes (docs/guide/context.md, CTX-5). With `where`, the hits are
exact over the deposits that match (CTX-1). So a deposit whose country is written as ISO 3166 lists it must be found by its code.

A lab that refuses such a name, and says so, passes too. `control` writes the everyday names."""
import sys
from urllib.parse import quote

from checks.harness.scene import staged
from checks.harness.spectra import entry, query_of
from checks.harness.verdict import need

# The code, the English name in the list of ISO 3166-1, and the everyday one.
COUNTRIES = [("TZ", "Tanzania, United Republic of", "Tanzania"), ("KR", "Korea, Republic of", "South Korea"), ("IR", "Iran, Islamic Republic of", "Iran"),
             ("BO", "Bolivia, Plurinational State of", "Bolivia"), ("VE", "Venezuela, Bolivarian Republic of", "Venezuela"),
             ("MD", "Moldova, Republic of", "Moldova"),
             ("CD", "Congo, The Democratic Republic of the", "DR Congo"), ("CG", "Republic of the Congo", "Congo")]

with staged("--labs", 1) as mesh:
    def found_by(country):
        status, answer = mesh.search([query_of("LVNELTEFAK")], distinct="spectrum", where={"country": [country]}, deadline_ms=5000)
        need("the answer is complete", status == 200 and answer["status"] == "complete")
        return [hit["deposit"] for hit in answer["results"][0]["hits"]]

    faults = 0
    for code, listed, everyday in COUNTRIES:
        name = everyday if "control" in sys.argv else listed
        status, receipt = mesh.at_lab(0, f"/v1/deposits?name=a.mgf&country={quote(name)}", f"# {code}\n".encode() + entry("LVNELTEFAK"))
        if status == 400 and name == listed:
            continue
        need("the deposit is saved", status == 201)
        found = {asked: found_by(asked) for asked in (code, everyday)}
        if any(deposits != [receipt["deposit"]] for deposits in found.values()):
            faults += 1
            print(f"deposit {receipt['deposit']} is from {name!r}, with the warnings {receipt.get('warnings', [])}; complete answers have {found}")
    sys.exit(faults > 0)
