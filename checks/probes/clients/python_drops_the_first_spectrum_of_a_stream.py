"""python/README.md: `search` "takes any number of spectra", and an `Answer` has "a result for each spectrum, in their order".
The brief: an answer "is never silently incomplete".

The spectra come from a generator inside a progress bar, as in `client.search(tqdm(mgf.read("run.mgf")))`. Each must get its own result.
With `control`, the generator has no progress bar. It needs the Python package, and tqdm, which comes with matchms."""
import io
import sys
import warnings

import spectramesh
from tqdm import tqdm

from checks.harness.scene import staged
from checks.harness.spectra import library, peptide_number, spectrum_of
from checks.harness.users import await_count
from checks.harness.verdict import need

PEPTIDES = [peptide_number(number) for number in range(40)]


def spectra():
    stream = (spectrum_of(peptide) for peptide in PEPTIDES)
    return stream if "control" in sys.argv else tqdm(stream, file=io.StringIO())


with staged("--labs", 1) as mesh, warnings.catch_warnings(record=True) as warned:
    warnings.simplefilter("always")
    need("the library is saved", mesh.deposit(0, library(range(40)).encode()) == 201)
    await_count(mesh, "lab-0000", 1)
    client = spectramesh.Client.from_mesh(mesh.folder)
    searched, seen, identified = client.search(spectra(), deadline_ms=5000), client.seen(spectra()), client.identify(spectra())
    need("the answers are complete", all(it.coverage.complete for it in (searched, seen, identified)))
    answers = {"search": [(it.id, it.hits[0].peptide) for it in searched], "seen": [(it.id, it.sightings[0].peptide) for it in seen],
               "identify": [(it.id, it.peptide) for it in identified]}
    wanted = [(f"index={place}", peptide) for place, peptide in enumerate(PEPTIDES)]
    for name, found in answers.items():
        print(f"{name}: {len(found)} results for 40 spectra, and {sum(one != other for one, other in zip(found, wanted))} are another spectrum's")
    print("warnings:", [str(it.message) for it in warned], "skipped:", searched.skipped)
sys.exit(any(found != wanted for found in answers.values()))
