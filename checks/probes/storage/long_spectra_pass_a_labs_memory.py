"""sizing.md: "Give no node less than 250 MB", and "A lab refuses a deposit that would not fit its memory". deposits.md: "A large file needs no extra memory,
apart from its part of the index". formats.md allows a million peaks in a spectrum. MEM-2: "A lab stays within its tightest limit".

An empty node with `memory_mb` = 300 gets two files at once, each of 30 spectra with a million peaks. Its peak is far above its limit, at which a container
would have killed it. It can then keep that memory, and refuse every deposit, for as long as uploads keep coming.
With `control` the same peaks come in spectra of 10,000."""
import sys
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from checks.harness.processes import memory_bytes
from checks.harness.scene import staged
from checks.harness.spectra import entry
from checks.harness.verdict import need, within

LIMIT_MB, PEAKS = 300, 10_000 if "control" in sys.argv else 1_000_000


def library(seed):
    rng = np.random.default_rng(seed)
    peaks = "".join(f"{mz:.5f} {height}\n" for mz, height in zip(np.sort(rng.uniform(150, 1800, PEAKS)).tolist(), rng.integers(1, 9999, PEAKS).tolist()))
    return "".join(f"BEGIN IONS\nPEPMASS={500 + nth / 10}\nCHARGE=2+\nSEQ=LLAK[Unweighed]\n{peaks}END IONS\n" for nth in range(30_000_000 // PEAKS)).encode()


with staged("--labs", 1, "--set", f"lab.memory_mb={LIMIT_MB}") as mesh, ThreadPoolExecutor(2) as curators:
    statuses = list(curators.map(lambda file: mesh.deposit(0, file), [library(1), library(2)]))
    peak = memory_bytes(mesh.node("lab-0000")["pid"], "VmHWM") // 10**6
    print(f"the uploads got {statuses}, and the node's peak was {peak} MB of {LIMIT_MB}")
    need("both uploads get a reply", set(statuses) <= {201, 503})
    has_recovered = within(30, lambda: mesh.deposit(0, entry("PEPTIDEWWK")) == 201, pause=0.3)
    print("a deposit of one spectrum, sent three times a second, was", "saved" if has_recovered else "refused for 30 s")
sys.exit(peak > LIMIT_MB or not has_recovered)
