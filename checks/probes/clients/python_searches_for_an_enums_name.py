"""PY-4: `where` works as in the command. A member of `class Organism(str, Enum)` is a text, and equals "human", but is searched as "Organism.HUMAN".
That finds nothing, with no error and no warning. With `control`, its plain value is passed."""
import enum
import sys

import spectramesh

from checks.harness.scene import staged
from checks.harness.spectra import library, peptide_number, spectrum_of
from checks.harness.users import await_count
from checks.harness.verdict import need

HUMAN = enum.Enum("Organism", {"HUMAN": "human"}, type=str).HUMAN
with staged("--labs", 1) as mesh:
    (file := mesh.folder / "run.mgf").write_text(library([1]))
    need("it is saved", mesh.run("deposit", file, "--organism", "human", "--lab", "lab-0000").returncode == 0)
    await_count(mesh, "lab-0000", 1)
    where = {"organism": HUMAN.value if "control" in sys.argv else HUMAN}
    answer = spectramesh.Client.from_mesh(mesh.folder).search([spectrum_of(peptide_number(1))], where=where, deadline_ms=5000)
    print(answer.options["where"], len(answer[0].hits), "hits")
sys.exit(not answer[0].hits)
