"""outbreak.md: `follow` is a standing search, and the client moves on from a gateway that is down. It names every lab that it has seen in `after`. A gateway
that is cut off from the directory has not heard of a new lab, and answers 400, "the mesh has no lab of that name". `follow` takes that for final and exits, so it
prints no later match. `search --after` and `--as-of` fail likewise, without trying the healthy gateway that is next in their list."""
import subprocess, sys, tempfile, time
from pathlib import Path

from checks.harness.faults import cut_off, set_faults
from checks.harness.machine import BINARY
from checks.harness.scene import staged
from checks.harness.spectra import library, mgf, peptide_number
from checks.harness.users import join_lab
from checks.harness.verdict import until, within

with staged("--labs", 1, "--network-faults") as mesh, tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch:
    (query := Path(scratch, "unknown.mgf")).write_text("".join(mgf(peptide_number(number), TITLE=number) for number in (1, 2)))
    (lagging, healthy), log = mesh.nodes("gateway"), Path(scratch, "log")
    cut_off(mesh, [lagging["name"]], [node["name"] for node in mesh.nodes("directory")])
    time.sleep(1)
    deposit = join_lab(mesh, "hill-lab", Path(scratch))
    deposit(library([1]))
    urls = ",".join(reversed(mesh.layout["gateways"]))
    follower = subprocess.Popen([BINARY, "follow", query, "--every", "1", "--url", urls, "--token", mesh.token(0)], stdout=log.open("w"), stderr=subprocess.STDOUT)
    mesh.started.append(follower)
    until("follow prints the new lab's match", lambda: peptide_number(1) in log.read_text())
    mesh.kill(healthy)  # for a restart
    time.sleep(3)
    mesh.restart(healthy)
    set_faults(mesh)
    deposit(library([2]))
    is_printed = within(20, lambda: peptide_number(2) in log.read_text())
    print(log.read_text(), "follow's exit status:", follower.poll())
sys.exit(not is_printed)
