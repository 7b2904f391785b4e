"""identifying.md: at most about 1% of the `identified` matches are wrong. A run has 200 peptides that a lab holds, and 30 near-isomers of others: two
residues swapped at a distance, Q for AG, and D for N among 52 residues. Each spectrum has all the ions that tell it from the library's peptide. It fails if
over 2% of the identified are wrong. With `control`, the lab holds the isomers too."""
import csv
import sys
from collections import Counter

from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number
from checks.harness.users import await_count
from checks.harness.verdict import need

PAIRS = [("held", peptide_number(it), peptide_number(it)) for it in range(200)]
for number in range(10):
    first, second, long = peptide_number(300 + number), peptide_number(400 + number), "".join(peptide_number(500 + 5 * number + it)[:10] for it in range(5))
    PAIRS += [("swap", f"{first[:5]}VEF{first[5:]}", f"{first[:5]}FEV{first[5:]}"), ("Q for AG", f"{second[:5]}Q{second[5:]}", f"{second[:5]}AG{second[5:]}"),
              ("long", f"{long[:5]}N{long[5:]}K", f"{long[:5]}D{long[5:]}K")]

with staged("--labs", 1) as mesh:
    held = {peptide for _, entry, measured in PAIRS for peptide in ([entry, measured] if "control" in sys.argv else [entry])}
    need("the library is saved", mesh.deposit(0, "".join(mgf(it, SEQ=it) for it in sorted(held)).encode()) == 201)
    await_count(mesh, "lab-0000", 1)
    (run := mesh.folder / "run.mgf").write_text("".join(mgf(measured, TITLE=f"{kind}|{measured}") for kind, _, measured in PAIRS))
    need("identify works", mesh.run("identify", run, "-o", out := mesh.folder / "out", "--deadline-ms", 10000, "--require-complete").returncode == 0)
    identified = [(*row["id"].split("|"), row["peptide"]) for row in csv.DictReader((out / "psms.tsv").open(), delimiter="\t") if row["identified"] == "true"]
need("the peptides that are held are identified", sum(kind == "held" for kind, *_ in identified) >= 190)
wrong = Counter(kind for kind, measured, found in identified if found != measured)
print(f"of {len(identified)} identified, these are wrong: {dict(wrong)}")
sys.exit(wrong.total() > 0.02 * len(identified))
