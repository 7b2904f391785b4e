"""variants.md: "In Python, client.variants(...) gives the same candidates." The package means to work in the children of `multiprocessing`, which forks on
Linux. Once a process has called `variants`, every child of it that calls `variants` hangs for ever, even with a new client, and Ctrl-C does not end that
child. With `control`, the parent calls only `identify` before it forks."""
import multiprocessing
import sys
import tempfile
from pathlib import Path

import spectramesh

from checks.harness.scene import staged
from checks.harness.spectra import library, mgf, peptide_number
from checks.harness.users import await_count
from checks.harness.verdict import need
from checks.probes.kits.variants_kit import mutant, proteins_of

held = [peptide_number(number) for number in range(20)]
with staged("--labs", 1) as mesh, tempfile.TemporaryDirectory() as scratch:
    need("the library is saved", mesh.deposit(0, library(range(20)).encode()) == 201)
    await_count(mesh, "lab-0000", 1)
    (fasta := Path(scratch, "known.fasta")).write_text(proteins_of(held))
    (run := Path(scratch, "run.mgf")).write_text("".join(mgf(mutant(it), TITLE=it) for it in held))
    candidates = lambda: len(spectramesh.Client.from_mesh(mesh.folder).variants(run, fasta))
    if "control" in sys.argv:
        spectramesh.Client.from_mesh(mesh.folder).identify(run)
    else:
        print("the parent finds", candidates(), "candidates")
    forking = multiprocessing.get_context("fork")
    found = forking.Value("i", -1)
    (child := forking.Process(target=lambda: setattr(found, "value", candidates()))).start()
    child.join(45)
    print("the child", "hangs" if child.is_alive() else f"finds {found.value} candidates")
    child.kill()
    need("there are candidates", (expected := candidates()) > 10)
sys.exit(found.value != expected)
