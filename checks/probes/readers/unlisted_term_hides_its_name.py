"""CTX-1, CTX-5: values match "by known names, terms and country codes". Since the fix of Q6, a term of an ontology that its list lacks hides the name
before it: a filter for `malaria` gets a complete answer with no hit from `malaria (ICD10CM:B54)`. With `control`, the ontologies are listed ones."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import library, peptide_number, spectrum_of
from checks.harness.verdict import need

CASES = [("disease", "malaria", "ICD10CM:B54", "ICD10:B54"), ("disease", "malaria", "UMLS:C0024530", "DOID:12365"),
         ("organism", "Homo sapiens", "txid:9606", "NCBITaxon:9606")]
missed = 0
with staged("--labs", 1) as mesh:
    for nth, (field, name, *terms) in enumerate(CASES):
        value = f"{name} ({terms['control' in sys.argv]})"
        (file := mesh.folder / f"{nth}.mgf").write_text(library([nth]))
        need("it is saved", (done := mesh.run("deposit", file, f"--{field}", value, "--lab", "lab-0000")).returncode == 0)
        status, answer = mesh.search([spectrum_of(peptide_number(nth))], where={field: [name]}, deadline_ms=5000)
        need("the answer is complete", status == 200 and answer["status"] == "complete")
        print(done.stdout, done.stderr, f"{name} has {len(answer['results'][0]['hits'])} hits from {value}")
        missed += not answer["results"][0]["hits"]
sys.exit(missed > 0)
