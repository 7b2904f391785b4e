"""TIME-1, LIMIT-3. A lab holds a peptide of 256 residues, and one researcher sends four batches of its spectrum at once to /v1/identify, with the default
deadline of 1 s. Each must be answered or refused by then, and another researcher's ordinary batches must go on. With `control` the peptide has 40 residues."""
import json
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from checks.harness.client import call
from checks.harness.scene import staged
from checks.harness.spectra import PROTON, RESIDUES, WATER, library, peak_lines, peptide_number, spectrum_of
from checks.harness.users import await_count
from checks.harness.verdict import need

rng = random.Random(1)
peptide = "".join(rng.choices("GASPVTLNDQEMHFYW", k=40 if "control" in sys.argv else 256))
masses = [RESIDUES[it] for it in peptide]
whole = sum(masses) + WATER
ions = [mass / charge + PROTON for cut in range(1, len(masses)) for mass in (sum(masses[:cut]), whole - sum(masses[:cut])) for charge in (1, 2)]
mz = sorted(round(it, 4) for it in ions if it < 3000)
long = {"precursor_mz": round(whole / 10 + PROTON, 5), "charge": 10, "mz": mz, "intensity": [rng.randint(40, 100) for _ in mz]}
heavy, light = (json.dumps({"spectra": it}).encode() for it in ([long] * 100, [spectrum_of(peptide_number(0))]))


def ask(researcher, body):
    began = time.monotonic()
    return call(mesh.layout["gateways"][0] + "/v1/identify", mesh.token(researcher), body, timeout=30)[0], round(time.monotonic() - began, 2)


with staged("--labs", 1) as mesh, ThreadPoolExecutor(4) as pool:
    entry = f"BEGIN IONS\nPEPMASS={long['precursor_mz']}\nCHARGE=10+\nSEQ={peptide}\n{peak_lines(long)}END IONS\n"
    need("the deposit is saved", mesh.deposit(0, (entry + library([0])).encode()) == 201)
    await_count(mesh, "lab-0000", 1)
    late = 0
    for _ in range(3):
        batches, others = [pool.submit(ask, 0, heavy) for _ in range(4)], [ask(1, light)]
        while not all(it.done() for it in batches):
            others.append(ask(1, light))
            time.sleep(0.05)
        print(replies := [it.result() for it in batches], "the other researcher's slowest:", max(others, key=lambda it: it[1]))
        late += any(seconds > 1.05 for _, seconds in replies + others)
sys.exit(late > 1)
