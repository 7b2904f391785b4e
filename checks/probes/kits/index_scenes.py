"""What the probes of a lab's index share: small deposits, and a lab that is stopped and started."""
import random
import time
from pathlib import Path

from checks.harness.client import call
from checks.harness.spectra import query_of
from checks.harness.verdict import until

LAB = "lab-0000"


def filler(count, seed=0):
    """Spectra far from the precursors of `entry`. Over 4,096 of them are not merged with a small deposit."""
    chance = random.Random(seed)
    peaks = lambda: "".join(f"{mz:.3f} {chance.randint(5, 99)}\n" for mz in sorted(chance.uniform(150, 1400) for _ in range(30)))
    return "".join(f"BEGIN IONS\nPEPMASS={chance.uniform(900, 1500):.4f}\nCHARGE=2+\nSEQ=FILLERK[Odd{seed}x{n}]\n{peaks()}END IONS\n" for n in range(count)).encode()


def index_of(mesh):
    return Path(mesh.nodes("lab")[0]["data_dir"]) / "index"


def files_with(mesh, text):
    found = []
    for path in sorted(index_of(mesh).rglob("*")):
        try:
            found += [path] * (text.encode() in path.read_bytes())
        except OSError:
            pass
    return found


def health(mesh):
    return call(mesh.layout["labs"][0]["deposit_url"] + "/healthz", timeout=2)


def stop(mesh):
    node = mesh.nodes("lab")[0]
    mesh.kill(node)
    until("the lab is down", lambda: health(mesh)[0] == 0)
    time.sleep(0.3)


def start(mesh):
    mesh.restart(mesh.nodes("lab")[0])


def hits(mesh, peptide, covered):
    """(peptide, deposit) of each hit for `entry(peptide)`, once the lab is covered at this count."""
    def ask():
        status, answer = mesh.search([query_of(peptide)], deadline_ms=3000)
        return status == 200 and answer["coverage"]["covered"].get(LAB) == covered and answer
    answer = until(f"the lab is covered at {covered}", ask)
    return [(hit["peptide"], hit["deposit"]) for hit in answer["results"][0]["hits"]], answer
