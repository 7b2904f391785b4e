"""README: `identify` "says which to believe". identifying.md admits that among the `confident` matches of a run with few true matches "the share that is
wrong can be over ten times your `--fdr`".

A swab has 25 spectra whose peptide a lab holds, and 20,000 of another world. At most one wrong match may be confident. At least 15 of the 25 must
stay confident, and an ordinary run must keep its own. Labels are known by construction. `control`: the swab has 100 other spectra.
"""

import json

from checks.harness.verdict import need
from checks.probes.kits.science_kit import CONTROL, THREE_LABS, conclude, generated_world, identify, only, right_and_wrong, table, written

with generated_world(100 if CONTROL else 20_000) as (mesh, out, ordinary, foreign):
    # A plain search chooses the true ones, so that no verdict does.
    rich = written(out / "rich.mgf", ordinary)
    need("a search runs", mesh.run("search", rich, "-k", 1, "-o", out / "hits.json", *THREE_LABS).returncode == 0)
    results = json.loads((out / "hits.json").read_text())["results"]
    held = [result["id"] for result in results for hit in result["hits"] if hit["peptide"] == result["id"].split("|")[1] and hit["score"] >= 0.6][:25]
    true = [text for text in ordinary if any(f"TITLE={title}\n" in text for title in held)]
    need("25 true spectra", len(true) == 25)
    summary = identify(mesh, out / "swab", written(out / "swab.mgf", true + foreign), *THREE_LABS)
    confident = only("confident", table(out / "swab/psms.tsv"))
    identify(mesh, out / "rich", rich, *THREE_LABS)
    kept = right_and_wrong(only("confident", table(out / "rich/psms.tsv")))[0]
found, wrong = right_and_wrong([row for row in confident if row["id"] in held])[0], right_and_wrong(confident)[1]
print(
    f"the swab: {len(confident)} confident, {wrong} of them wrong, and {found} of the 25 true; estimate {summary['confident_q_value']}. "
    f"The ordinary run: {kept} confident and right"
)
conclude(
    wrong > 1 and f"{wrong} of {len(confident)} confident matches are wrong",
    found < 15 and f"only {found} of the 25 true matches are confident (at least 15)",
    kept < 1300 and f"the ordinary run keeps only {kept} (at least 1300)",
)
