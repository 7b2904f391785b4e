"""withdrawal.md: "Any upload that has one of the deposit's scans is refused with 409, whatever file, table or flags it comes with."
copies.md: "each node keeps its hashes", and "the lab's other nodes copy them".

The third node of a lab is down while a library of eight million spectra is saved and withdrawn. It comes back, and is sent ten of those scans. That must get
409. With `control` the library has 100,000 spectra. It takes two minutes, and up to 4 GB of disk.
"""
import random
import sys
import time
from pathlib import Path

from checks.harness.client import opened
from checks.harness.curating import searched
from checks.harness.nodes import all_well
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import library, peptide_number, spectrum_of
from checks.harness.users import at_node
from checks.harness.verdict import need, until

THOUSANDS, rng = 100 if "control" in sys.argv else 8000, random.Random(1)
HEADS = [f"BEGIN IONS\nPEPMASS={spectrum_of(it)['precursor_mz']}\nCHARGE=2+\nSEQ={it}\n" for it in map(peptide_number, range(1001, 2001))]
ENTRIES = [head + "".join(f"{mz} {rng.randint(10, 99)}\n" for mz in rng.sample(range(150, 450, 4), 6)) for head in HEADS]


def parts():
    """Every entry has peaks of its own."""
    yield library(range(1, 11)).encode()
    for nth in range(THOUSANDS):
        tail = f"{500 + nth // 100 * 3} 90\n{800 + nth % 100 * 3} 90\nEND IONS\n"
        yield (tail.join(ENTRIES) + tail).encode()


with staged("--labs", 1, "--lab-replicas", 3) as mesh:
    lab, (first, _, third) = mesh.layout["labs"][0], mesh.nodes("lab")
    stop(mesh, third)
    with opened(lab["deposit_url"] + "/v1/deposits?name=library.mgf", "POST", parts(), {"Authorization": f"Bearer {lab['token']}"}, 500) as reply:
        need("the library is saved", reply and reply.status == 201)
    until("it is withdrawn", lambda: at_node(mesh, first, "/v1/deposits/1", method="DELETE")[0] == 200, 120)
    time.sleep(30)
    start(mesh, third)
    all_well(mesh.nodes("lab"), 120)
    time.sleep(30)

    def status_at(node, numbers):
        return until(
            "an answer", lambda: (status := at_node(mesh, node, "/v1/deposits?name=part.mgf", library(numbers).encode())[0]) not in (0, 503) and status, 120
        )

    print("bytes of hashes:", {node["name"]: [it.stat().st_size for it in Path(node["data_dir"]).glob("withdrawn-hashes/*")] for node in mesh.nodes("lab")})
    need("the first node refuses the scans", status_at(first, range(1, 11)) == 409)
    print("the third node answers", status_at(third, range(1, 11)))
    need("it takes other scans", status_at(third, range(101, 111)) == 201)
    time.sleep(3)
    print("a withdrawn scan is searched in", found := searched(mesh))
sys.exit(bool(found))
