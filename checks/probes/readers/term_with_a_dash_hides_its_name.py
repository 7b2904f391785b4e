"""CTX-1, CTX-5, and context.md: a bracket in the shape of a term "lets the name before it find a deposit".
`HeLa (RRID:CVCL_0030)` and `Vero (ATCC:CCL-81)` have that shape, but their names find nothing. With `control`, the codes have no `_` or `-`."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import library, peptide_number, spectrum_of
from checks.harness.users import await_count
from checks.harness.verdict import need

with staged("--labs", 1) as mesh:
    found = []
    for number, (name, term) in enumerate([("HeLa", "RRID:CVCL_0030"), ("Vero", "ATCC:CCL-81")], 1):
        term = term.replace("_", "").replace("-", "") if "control" in sys.argv else term
        (file := mesh.folder / f"run{number}.mgf").write_text(library([number]))
        need("it is saved", mesh.run("deposit", file, "--tissue", f"{name} ({term})", "--lab", "lab-0000").returncode == 0)
        await_count(mesh, "lab-0000", number)
        answer = mesh.search([spectrum_of(peptide_number(number))], where={"tissue": [name]}, deadline_ms=5000)[1]
        found.append(bool(answer["results"][0]["hits"]))
        print(f"tissue={name} finds {name} ({term}):", found[-1], answer["coverage"]["covered"])
sys.exit(not all(found))
