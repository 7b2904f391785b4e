"""promises.md: if a gateway is "dead, paused or cut off", clients "try another gateway". The first of two gateways is cut off from the directory, and a
researcher gets a token meanwhile. That gateway knows that its view is stale, but says that the token "is not a researcher's token, or it has ended". The
command then exits with 1, and never tries the second gateway, which takes the token. With `control`, nothing is cut."""
import sys
import tempfile
import time
from pathlib import Path

from checks.harness.faults import cut_off
from checks.harness.launcher import run
from checks.harness.scene import staged
from checks.harness.spectra import mgf
from checks.harness.users import await_count
from checks.harness.verdict import need, until

PEPTIDE = "LVNELTEFAK"
with staged("--labs", 1, "--network-faults") as mesh, tempfile.TemporaryDirectory() as scratch:
    (query := Path(scratch, "unknown.mgf")).write_text(mgf(PEPTIDE))
    need("the deposit is saved", mesh.deposit(0, mgf(PEPTIDE, SEQ=PEPTIDE).encode()) == 201)
    await_count(mesh, "lab-0000", 1)
    urls = mesh.layout["gateways"]
    if "control" not in sys.argv:
        cut_off(mesh, [node for node in mesh.nodes("gateway") if node["status_url"] == urls[0]], mesh.nodes("directory"))
        until("the cut is felt", lambda: mesh.ask(PEPTIDE)[1].get("stale_members"))
    need("the researcher is added", (added := mesh.run("admin", "add-researcher", "ada")).returncode == 0)
    search = lambda *urls: run("search", query, "--url", ",".join(urls), "--token", added.stdout.split()[-1])
    until("the second gateway takes the token", lambda: search(urls[1]).returncode == 0)
    time.sleep(11)
    done = search(*urls)
    print("with both gateways, it exits with", done.returncode, done.stderr)
sys.exit(done.returncode != 0 or PEPTIDE not in done.stdout)
