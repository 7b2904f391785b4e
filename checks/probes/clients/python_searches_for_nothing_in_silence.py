"""PY-4, BRIEF-4: `as_of` and `where` work as in the command, and an answer is never silently incomplete.
Python takes `where={"organism": None}` for the text "None", and `as_of` an answer that covered no lab. Both find nothing, with no error and no warning."""
import sys
import warnings

import spectramesh

from checks.harness.scene import staged, stop
from checks.harness.spectra import library, peptide_number, spectrum_of
from checks.harness.users import await_count
from checks.harness.verdict import need

CONTROL, QUERY = "control" in sys.argv, [spectrum_of(peptide_number(1))]
with staged("--labs", 1) as mesh:
    (file := mesh.folder / "run.mgf").write_text(library([1]))
    need("it is saved", mesh.run("deposit", file, "--organism", "human", "--lab", "lab-0000").returncode == 0)
    await_count(mesh, "lab-0000", 1)
    client = spectramesh.Client.from_mesh(mesh.folder)

    def is_silently_empty(**options):
        with warnings.catch_warnings(record=True) as said:
            warnings.simplefilter("always")
            try:
                answer = client.search(QUERY, deadline_ms=5000, **options)
            except (TypeError, ValueError, spectramesh.MeshError) as error:
                return print(list(options), repr(error))
        print(list(options), answer, len(answer[0].hits), "hits,", len(said), "warnings")
        return not answer[0].hits and not said

    faults = [is_silently_empty(where={"organism": "human" if CONTROL else None})]
    if not CONTROL:
        stop(mesh, mesh.nodes("lab")[0])
    with warnings.catch_warnings(action="ignore"):
        earlier = client.search(QUERY)
    if not CONTROL:
        mesh.restart(mesh.nodes("lab")[0])
        await_count(mesh, "lab-0000", 1)
    faults.append(is_silently_empty(as_of=earlier))
sys.exit(any(faults))
