"""CTX-1, CTX-5, and context.md: "Any other value matches only the same text. A ratio or a setting in brackets, as in `urine (1:10)`, is part of that text."
A bracket with a colon is dropped from a deposit's value, so `COVID-19 (PCR: negative)` is found as a case of COVID-19.
With `control`, the brackets have no colon."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import library, peptide_number, spectrum_of
from checks.harness.users import await_count
from checks.harness.verdict import need

CASES = [("disease", "COVID-19 (PCR: negative)", "COVID-19"), ("tissue", "urine (1:10)", "urine")]
with staged("--labs", 1) as mesh:
    wrong = []
    for number, (field, value, name) in enumerate(CASES, 1):
        value = value.replace(":", " ") if "control" in sys.argv else value
        (file := mesh.folder / f"run{number}.mgf").write_text(library([number]))
        need("it is saved", mesh.run("deposit", file, f"--{field}", value, "--lab", "lab-0000").returncode == 0)
        await_count(mesh, "lab-0000", number)
        found = {it: mesh.search([spectrum_of(peptide_number(number))], where={field: [it]}, deadline_ms=5000)[1]["results"][0]["hits"] for it in (value, name)}
        need("its own text finds it", found[value])
        print(f"{field}={name} finds {value}:", bool(found[name]))
        wrong += found[name]
sys.exit(bool(wrong))
