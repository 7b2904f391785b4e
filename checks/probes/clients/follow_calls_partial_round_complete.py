"""promises.md: an answer is never silently incomplete, and one with `stale_members` is partial. `follow` ignores that mark. Through a gateway that is
cut off from the directory, it misses a lab that has joined, says "Every lab's deposits have been searched", and `--once` exits with 0."""
import subprocess, sys, tempfile, time
from pathlib import Path

from checks.harness.faults import cut_off
from checks.harness.machine import BINARY
from checks.harness.scene import staged
from checks.harness.spectra import mgf, spectrum_of
from checks.harness.users import join_lab
from checks.harness.verdict import need, until

PEPTIDE = "LVNELTEFAK"
with staged("--labs", 1, "--network-faults") as mesh, tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch:
    (query := Path(scratch, "unknown.mgf")).write_text(mgf(PEPTIDE, TITLE="patient 1"))
    cut_off(mesh, [mesh.nodes("gateway")[0]["name"]], [node["name"] for node in mesh.nodes("directory")])
    until("the first gateway's list of members is stale", lambda: mesh.search([spectrum_of(PEPTIDE)])[1].get("coverage", {}).get("stale_members"))
    join_lab(mesh, "hill-lab", Path(scratch))(mgf(PEPTIDE, SEQ=PEPTIDE))
    time.sleep(10)

    def follow(gateway):
        done = subprocess.run([BINARY, "follow", query, "--once", "--state", Path(scratch, f"{gateway}.json"), "--url", mesh.layout["gateways"][gateway],
                               "--token", mesh.token(0)], capture_output=True, text=True)
        print(f"gateway {gateway}: exit {done.returncode}, prints {done.stdout!r}, says {done.stderr!r}")
        return done

    need("control: through the other gateway the match is printed", PEPTIDE in follow(1).stdout)
    done = follow(0)
sys.exit(PEPTIDE not in done.stdout and (done.returncode == 0 or "Every lab's deposits have been searched" in done.stderr))
