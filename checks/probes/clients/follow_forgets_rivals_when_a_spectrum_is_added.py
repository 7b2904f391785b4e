"""outbreak.md: a match is confident "judged against its decoy and its rivals in all deposits so far". FOLLOW-2: "Spectra can be added between runs."
`follow` has seen a rival at one lab, and rightly prints nothing for that spectrum. A spectrum is appended to the file while the rival's lab is down.
`follow` then forgets the whole batch, and prints the match that the rival had ruled out. With `control`, no lab is down."""
import json
import sys
import tempfile
from pathlib import Path

from checks.harness.scene import staged, stop
from checks.harness.spectra import mgf
from checks.harness.users import await_complete, await_count
from checks.harness.verdict import need, until

MATCH, RIVAL, OTHER = "LVNELTEFAK", "LVNELTFEAK", "AEFVEVTK"
with staged("--labs", 3) as mesh, tempfile.TemporaryDirectory() as scratch:
    (query := Path(scratch, "unknown.mgf")).write_text(mgf(MATCH, TITLE="patient 1") + mgf(OTHER, TITLE="patient 2"))
    follow = lambda *flags: [json.loads(line)["peptide"] for line in mesh.run("follow", query, "--once", "--json", *flags).stdout.splitlines()]
    for lab, text in enumerate([mgf(MATCH, SEQ=RIVAL), mgf(MATCH, SEQ=MATCH), mgf(OTHER, SEQ=OTHER)]):
        need("a deposit is saved", mesh.deposit(lab, text.encode()) == 201)
        await_count(mesh, f"lab-000{lab}", 1)
    print("at first it prints", first := follow())
    need("the rival rules the match out", MATCH not in first and OTHER in first)
    node = mesh.node("lab-0000")
    if "control" not in sys.argv:
        stop(mesh, node)
        need("a lab that is down keeps its rival", not follow())
    query.write_text(query.read_text() + mgf("AEFVEVTR", TITLE="patient 3"))
    print("then it prints", printed := follow())
    if "control" not in sys.argv:
        mesh.restart(node)
    until("the rival is searched", lambda: RIVAL in str(mesh.run("search", query).stdout))
    await_complete(mesh)
    print("over all deposits, a new state prints", fresh := follow("--state", Path(scratch, "new.json")))
    need("the match is still not confident", MATCH not in fresh)
sys.exit(MATCH in printed)
