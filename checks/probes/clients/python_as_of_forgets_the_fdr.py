"""PY-4, python/README.md: "`as_of=earlier` repeats an earlier answer's search, with its deposits and its options, and warns as the command does if the hits
may differ." The command's `--as-of` takes over `--fdr`. Python's repeats a run of `fdr=0.002` at 0.01 with no warning, and identifies what the first did not.
With `control`, the rate is given again."""
import sys
import warnings

from checks.harness.scene import staged
from checks.harness.spectra import library, peptide_number, spectrum_of
from checks.harness.users import await_count
from checks.harness.verdict import need
try:
    import spectramesh
except ImportError:
    need("the Python package is installed", False)

with staged("--labs", 1) as mesh, warnings.catch_warnings(record=True) as warned:
    need("the library is saved", mesh.deposit(0, library(range(250)).encode()) == 201)
    await_count(mesh, "lab-0000", 1)
    client, spectra = spectramesh.Client.from_mesh(mesh.folder), [spectrum_of(peptide_number(n)) for n in range(250)]
    first = client.identify(spectra, fdr=0.002)
    again = client.identify(spectra, as_of=first.answer, **({"fdr": 0.002} if "control" in sys.argv else {}))
    print(first, again, [str(it.message) for it in warned], sep="\n")
sys.exit([it.identified for it in first] != [it.identified for it in again] and not warned)
