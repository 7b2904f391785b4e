"""withdrawal.md recommends `withdraw DIGEST`, and lets it "only warn" if the lab has *forgotten* the deposit after a restore.
Here nothing was restored: one node of three is cut off, and its list lacks a deposit that has a receipt. The command asks only that
node, exits with 0, and withdraws nothing, so the spectra stay searchable for good."""
import json, sys, tempfile, time
from pathlib import Path

from checks.harness.faults import cut_off, set_faults
from checks.harness.scene import staged
from checks.harness.spectra import library, peptide_number
from checks.harness.users import hits_of
from checks.harness.verdict import need, until, within

with staged("--labs", 1, "--lab-replicas", 3, "--network-faults") as mesh, tempfile.TemporaryDirectory() as scratch:
    def deposit_and_withdraw(number):
        """The exit status of `withdraw`, and whether the spectrum is still found 15 s later."""
        (path := Path(scratch, f"{number}.mgf")).write_text(library([number]))
        saved = mesh.run("deposit", path, "--lab", "lab-0000", "--json", "--retry-for", 60)
        need(f"the deposit is saved: {saved.stderr}", saved.returncode == 0)
        until("the deposit is searched", lambda: hits_of(mesh, peptide_number(number)))
        done = mesh.run("withdraw", json.loads(saved.stdout.splitlines()[-1])["digest"], "--yes", "--lab", "lab-0000")
        print(f"  withdraw exits with {done.returncode}: {(done.stdout + done.stderr).strip()!r}")
        set_faults(mesh)
        is_gone = within(15, lambda: not hits_of(mesh, peptide_number(number)))
        print("  15 s after the network healed, its spectrum is", "gone" if is_gone else "STILL FOUND")
        return done.returncode, not is_gone

    print("control, with no fault:")
    need("a withdrawal by digest works", deposit_and_withdraw(1) == (0, False))
    print("with the lab's first node cut off:")
    first = mesh.nodes("lab")[0]["name"]
    cut_off(mesh, [first], [node["name"] for node in mesh.layout["nodes"] if node["name"] != first])
    time.sleep(2)
    status, is_found = deposit_and_withdraw(2)
sys.exit(status == 0 and is_found)
