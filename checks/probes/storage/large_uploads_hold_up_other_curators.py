"""limits.md: "No single client can stop a gateway, a lab or the registrar for the others", and "each curator has 2 places for uploads".

One curator sends eight libraries of a million spectra at once, which is a quarter of the places that they may take. A second curator then runs
`spectramesh deposit` with one spectrum. That waits behind all eight for one of the node's two parsers. With `control` the eight are sent one after the other.
It needs 3 GB of memory and 6 GB of disk."""
import re
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from checks.harness.machine import BINARY
from checks.harness.nodes import setting, until_healthy
from checks.harness.scene import reconfigure, staged
from checks.harness.spectra import peptide_entry
from checks.harness.verdict import need

from checks.probes.kits.large_library_kit import upload

with staged("--labs", 1) as mesh, ThreadPoolExecutor(1 if "control" in sys.argv else 8) as first_curator:
    node, lab = mesh.nodes("lab")[0], mesh.layout["labs"][0]
    token, its_hash = re.findall(r"^  (\S+)$", subprocess.run([BINARY, "token"], capture_output=True, text=True).stdout, re.M)
    reconfigure(mesh, node, curator_token_hashes=[*setting(node, "curator_token_hashes"), its_hash])
    until_healthy(node)

    def deposit(nth):
        """The command's exit status, and its seconds."""
        (file := mesh.folder / f"own{nth}.mgf").write_bytes(peptide_entry(nth)[2])
        began = time.monotonic()
        done = subprocess.run([BINARY, "deposit", file, "--url", lab["deposit_url"], "--token", token], capture_output=True, text=True)
        if done.returncode:
            print(done.stderr.strip()[-300:])
        return done.returncode, round(time.monotonic() - began, 1)

    need("the second curator can deposit", deposit(0)[0] == 0)
    uploads, seen = [first_curator.submit(upload, lab["deposit_url"], lab["token"], range(10 * nth, 10 * nth + 10)) for nth in range(8)], []
    while not all(one.done() for one in uploads):
        seen.append(deposit(1 + len(seen)))
        time.sleep(1)
    print("the first curator's statuses:", statuses := [one.result()[0] for one in uploads])
    print(f"the second curator's {len(seen)} commands: {sum(status != 0 for status, _ in seen)} failed, and the longest took {max(took for _, took in seen)} s")
    need("some large files are saved", 201 in statuses)
sys.exit(any(status or took > 10 for status, took in seen))
