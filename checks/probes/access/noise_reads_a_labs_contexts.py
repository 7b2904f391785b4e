"""LM2. A context can point to one person, so a researcher who knows nothing of a guarded lab should not be able to list most of them.

The lab has 20 deposits, each with a disease of its own. A researcher who is allowed, and not trusted, sends 200 spectra of random peaks at their precursor.
The answers must not show most of the diseases. With `control` the lab has blocked that researcher."""
import json
import sys

from checks.harness.scene import staged
from checks.harness.spectra import candidates, queries
from checks.harness.users import await_count
from checks.harness.verdict import until

DISEASES = [f"disease-{nth:02}" for nth in range(20)]

with staged("--labs", 1, "--guarded") as mesh:
    for nth, disease in enumerate(DISEASES):
        (file := mesh.folder / f"{nth}.mgf").write_bytes(candidates(20, nth))
        until("a deposit is saved", lambda file=file, disease=disease: mesh.run("deposit", file, "--disease", disease, "--lab", "lab-0000").returncode == 0)
    await_count(mesh, "lab-0000", len(DISEASES))
    if "control" in sys.argv:
        until("the block holds", lambda: mesh.run("policy", "block", mesh.layout["researchers"][0]["name"], "--lab", "lab-0000").returncode == 0)

    def answer_of_the_lab():
        status, answer = mesh.search(queries(200), context=True, deadline_ms=10_000)
        return status == 200 and set(answer["coverage"]["missing"].values()) <= {"declined"} and json.dumps(answer)

    answer = until("the lab answers or declines", answer_of_the_lab)
    print(f"random peaks show {(shown := sum(disease in answer for disease in DISEASES))} of {len(DISEASES)} contexts")
sys.exit(shown > len(DISEASES) / 2)
