"""outbreak.md: `follow` prints each new confident match, "and nothing can lose it". operating.md: a suspended lab is left out of searches.
`follow` keeps a suspended lab's hits as rivals for good, so the lab's false entry hides the true match that another lab deposits later.
`identify`, and a `follow` without the old state, both call that match confident."""
import json, sys, tempfile
from pathlib import Path

from checks.harness.scene import staged
from checks.harness.spectra import mgf, spectrum_of
from checks.harness.users import await_count
from checks.harness.verdict import need, until

TRUE, FALSE = "LVNELTEFAK", "LVNELTFEAK"
with staged("--labs", 2) as mesh, tempfile.TemporaryDirectory() as scratch:
    (query := Path(scratch, "unknown.mgf")).write_text(mgf(TRUE, TITLE="patient 1"))
    follow = lambda *flags: [json.loads(line)["peptide"] for line in mesh.run("follow", query, "--once", "--json", *flags).stdout.splitlines()]
    need("the false entry is saved", mesh.deposit(0, mgf(TRUE, SEQ=FALSE).encode()) == 201)
    await_count(mesh, "lab-0000", 1)
    print("with lab-0000's false entry, follow prints", follow())
    need("the lab is suspended", mesh.run("admin", "suspend-lab", "lab-0000").returncode == 0)
    until("the suspension is in force", lambda: mesh.search([spectrum_of(TRUE)])[1]["coverage"]["missing"] == {"lab-0000": "suspended"})
    need("the true entry is saved", mesh.deposit(1, mgf(TRUE, SEQ=TRUE).encode()) == 201)
    await_count(mesh, "lab-0001", 1)
    print("control: with a new state it prints", control := follow("--state", Path(scratch, "new.json")))
    need("the match is confident", control == [TRUE])
    print("with its own state, three rounds print", printed := follow() + follow() + follow())
sys.exit(TRUE not in printed)
