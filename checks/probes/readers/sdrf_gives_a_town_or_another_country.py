"""context.md: of an SDRF file, "a date is cut to its month, and a place to its country"; "All countries are known by their English names"; with `where`,
hits are exact.

In the column `country`, `--sdrf` keeps what stands before the first comma, whatever that is. ISO's name "Congo, The Democratic Republic of the" becomes
"Congo", which is the other Congo: a search for CG finds the deposit, and one for CD does not. "Kisumu, Kenya" publishes the town and drops the country.
There is no warning. A refusal, or leaving the field out with a warning, would do. With `control` the cells are "Democratic Republic of the Congo" and
"Kenya: Kisumu"."""
import json
import sys

from checks.harness.client import call
from checks.harness.scene import staged
from checks.harness.spectra import library, peptide_number
from checks.harness.verdict import need

CELLS = ["Democratic Republic of the Congo", "Kenya: Kisumu"] if "control" in sys.argv else ["Congo, The Democratic Republic of the", "Kisumu, Kenya"]

with staged("--labs", 1) as mesh:
    rows = "".join(f"s{nth}\t{cell}\trun{nth}.raw\n" for nth, cell in enumerate(CELLS))
    (mesh.folder / "study.sdrf.tsv").write_text("source name\tcharacteristics[country]\tcomment[data file]\n" + rows)
    faults = []
    for nth, (cell, right, wrong) in enumerate(zip(CELLS, ["CD", "KE"], ["CG", "Kisumu"])):
        peptide, text = peptide_number(nth), library([nth]).encode()
        (mesh.folder / f"run{nth}.mgf").write_bytes(text)
        done = mesh.run("deposit", mesh.folder / f"run{nth}.mgf", "--sdrf", mesh.folder / "study.sdrf.tsv", "--lab", "lab-0000")

        def look_up(peptide=peptide, **options):
            status, answer = call(mesh.layout["gateways"][0] + "/v1/peptides", mesh.token(0),
                                  json.dumps({"sequences": [peptide], "deadline_ms": 5000, **options}).encode())
            need("a look-up is complete", status == 200 and answer["status"] == "complete")
            return answer.get("deposits", {}).get("lab-0000", {})

        shown, is_told = look_up(context=True), done.returncode != 0 or "warning" in done.stdout + done.stderr
        found = [value for value in (right, wrong) if look_up(where={"country": [value]})]
        print(f"{cell!r}: exit {done.returncode}, {'a' if is_told else 'no'} warning; researchers see {shown}; `where` finds it by {found}")
        if wrong in found or "Kisumu" in json.dumps(shown) or right not in found and not is_told:
            faults.append(cell)
sys.exit(bool(faults))
