"""sizing.md: "Give no node less than 250 MB", and "A lab refuses a deposit that would not fit its memory". MEM-2: "A lab stays within its tightest limit".

A node with `memory_mb` = 250 and `grow_onto_disk` is filled until its index has its share of the memory. It then gets, all at once, a large library,
a large file of spectra with a million peaks, and small gzipped files of such spectra. Nobody claims the memory that reading them takes.
With `control` only the library comes."""
import gzip
import sys
from concurrent.futures import ThreadPoolExecutor

from checks.harness.bulk_spectra import write_mgf
from checks.harness.processes import memory_bytes
from checks.harness.scene import staged
from checks.harness.verdict import need, until

LIMIT_MB = 250
PEAKS = "".join(f"{150 + nth / 1000:.3f} {1 + nth % 977}\n" for nth in range(1_000_000))


def long_spectra(first, count):
    return "".join(f"BEGIN IONS\nPEPMASS={500 + first + nth / 10}\nCHARGE=2+\nSEQ=LLAK[Unweighed]\n{PEAKS}END IONS\n" for nth in range(count)).encode()


with staged("--labs", 1, "--set", f"lab.memory_mb={LIMIT_MB}", "--set", "lab.grow_onto_disk=true") as mesh, ThreadPoolExecutor(4) as curators:
    libraries = [write_mgf(mesh.folder / "next.mgf", 100_000, seed, peaks=50).read_bytes() for seed in range(5)]
    for library in libraries[1:]:
        until("the lab takes a deposit", lambda library=library: mesh.deposit(0, library) == 201, 120)
    files = libraries[:1] + ([] if "control" in sys.argv else [long_spectra(0, 8), *(gzip.compress(long_spectra(first, 1), 1) for first in (1, 2))])
    statuses = list(curators.map(lambda file: mesh.deposit(0, file), files))
    peak = memory_bytes(mesh.node("lab-0000")["pid"], "VmHWM") // 10**6
    print(f"the uploads got {statuses}, and the node's peak was {peak} MB of {LIMIT_MB}")
    need("every upload gets a reply", set(statuses) <= {201, 503})
sys.exit(peak > LIMIT_MB)
