"""identifying.md: `q_value` is "The estimated share of wrong matches among those that are at least as good".

The federation's real queries are cut at a q-value of 0.01 alone. Their labels are Comet's, and about 1% wrong, so at most 2% may disagree with them.
`control`: the matches must be `identified` too.
"""
import re

from checks.harness.machine import real_data
from checks.harness.verdict import need
from checks.probes.kits.science_kit import CONTROL, DEAMIDATED, conclude, federation, identify, only, table


def by_mass(peptide):
    return re.sub(r"([NQ])\[Deamidated\]", lambda site: "DE"[site[1] == "Q"], peptide).replace("I", "L")


labels = {row["title"]: row["peptide"] for row in table(real_data() / "federation/truth.tsv") if row["title"] not in DEAMIDATED}
with federation() as (mesh, out):
    identify(mesh, out / "run", real_data() / "federation/queries.mgf.gz")
    rows = [row for row in table(out / "run/psms.tsv") if row["id"] in labels and float(row["q_value"]) <= 0.01]
rows = only("identified", rows) if CONTROL else rows
need("most of the labelled spectra pass", len(rows) >= 190)
wrong = sum(by_mass(row["peptide"]) != by_mass(labels[row["id"]]) for row in rows)
conclude(wrong > 0.02 * len(rows) and f"{wrong} of {len(rows)} matches are wrong")
