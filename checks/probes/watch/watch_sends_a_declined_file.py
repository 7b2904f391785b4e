"""searching.md: `lab approve --decline` means "leave this one", and "You can answer while `lab watch` runs". Its help says "Do not deposit them". While the
lab is down, a curator approves a held copy of a withdrawn run, sees the mistake, and declines it. The command lists it as declined, and no byte of it has
been sent. The watcher waits for the lab with the answers that it read before, and deposits the file when the lab is back. With `control`, the curator only
declines."""
import json
import sys
import tempfile
import time
from pathlib import Path

from checks.harness.launcher import run
from checks.harness.scene import staged, stop
from checks.harness.spectra import library, peptide_number
from checks.harness.users import await_count, held, hits_of, listed, start_watch
from checks.harness.verdict import need, until, within

with staged("--labs", 1) as mesh, tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch:
    (folder := Path(scratch, "finished")).mkdir()
    need("a run is deposited", mesh.deposit(0, library(range(50)).encode(), "patient7.mgf") == 201)
    await_count(mesh, "lab-0000", 1)
    need("it is withdrawn", mesh.run("withdraw", 1, "--yes", "--lab", "lab-0000").returncode == 0)
    start_watch(mesh, folder, log := Path(scratch, "log"), "--settle", 1)
    (folder / "copy.mgf").write_text(library(range(50)) + "\n")
    until("the copy is held", lambda: held(folder))

    stop(mesh, node := mesh.nodes("lab")[0])
    if "control" not in sys.argv:
        need("it is approved", run("lab", "approve", folder, "copy.mgf").returncode == 0)
    time.sleep(4)
    answered = json.loads(run("lab", "approve", folder, "copy.mgf", "--decline", "--json").stdout.splitlines()[-1])
    need("it is declined", [row["answer"] for row in answered.get("held", ())] == ["declined"])
    time.sleep(4)
    mesh.restart(node)
    until("the lab is back", lambda: listed(mesh))
    is_saved = within(40, lambda: len(listed(mesh)) > 1)
    time.sleep(2)
    print(*(line for line in log.read_text().splitlines() if "trying again" not in line), sep="\n")
    print("the hits of the withdrawn run:", hits_of(mesh, peptide_number(5)))
    need("an approval still sends it", is_saved or run("lab", "approve", folder, "copy.mgf").returncode == 0 and within(40, lambda: len(listed(mesh)) > 1))
sys.exit(is_saved)
