"""limits.md: "No single client can stop a gateway, a lab or the registrar for the others", and a node reads "one more of under 8 MiB".

One curator sends three files in gzip at once. Each has under 8 MiB and 4 million spectra, so it counts as small, and one of them takes the parser that is kept
for small files. A second curator's deposit of one spectrum then waits until one of the three is done. With `control` the first curator sends two.
It needs 2 GB of memory and 3 GB of disk."""
import gzip
import re
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from checks.harness.client import call
from checks.harness.machine import BINARY
from checks.harness.nodes import setting, until_healthy
from checks.harness.scene import reconfigure, staged
from checks.harness.spectra import library, peptide_entry
from checks.harness.verdict import need

FILES = 2 if "control" in sys.argv else 3
files = [gzip.compress(library(range(10 * nth, 10 * nth + 10)).encode() * 10_000) * 40 for nth in range(FILES)]
need("the files have under 8 MiB", max(map(len, files)) < 8 << 20)

with staged("--labs", 1) as mesh, ThreadPoolExecutor(FILES) as first_curator:
    node, lab = mesh.nodes("lab")[0], mesh.layout["labs"][0]
    token, its_hash = re.findall(r"^  (\S+)$", subprocess.run([BINARY, "token"], capture_output=True, text=True).stdout, re.M)
    reconfigure(mesh, node, curator_token_hashes=[*setting(node, "curator_token_hashes"), its_hash])
    until_healthy(node)

    def deposit(token, name, body):
        began = time.monotonic()
        return call(f"{lab['deposit_url']}/v1/deposits?name={name}", token, body, timeout=200)[0], round(time.monotonic() - began, 1)

    uploads, seen = [first_curator.submit(deposit, lab["token"], f"library{nth}.mgf.gz", file) for nth, file in enumerate(files)], []
    time.sleep(1)
    while not all(one.done() for one in uploads):
        seen.append(deposit(token, "own.mgf", peptide_entry(len(seen))[2]))
        time.sleep(1)
    print("the first curator's statuses and seconds:", theirs := [one.result() for one in uploads])
    print("the second curator's longest wait:", longest := max(took for _, took in seen))
    need("all files are saved, and the large ones take a while", all(status == 201 for status, _ in theirs + seen) and min(took for _, took in theirs) > 4)
sys.exit(longest > min(took for _, took in theirs) / 2)
