"""promises.md: "A search that starts 10 s after a correction is confirmed uses it." contexts/mod.rs: "a change that reached only one disk can never outrank
a later one that is confirmed."

Two corrections of a deposit reach the first node of three while it is being cut off, and both get 503. Later the curator corrects the deposit at another
node, and gets 200. When the cut heals, that correction must stay. With the argument `control` only one correction fails."""
import json
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from checks.harness.faults import cut_off, set_faults
from checks.harness.nodes import paused
from checks.harness.scene import staged
from checks.harness.spectra import library, peptide_number, spectrum_of
from checks.harness.users import at_node, listed
from checks.harness.verdict import need, until


def correct(mesh, node, **context):
    return at_node(mesh, node, "/v1/deposits/1/context", json.dumps(context).encode(), "PUT")[0]


def shown(mesh):
    search = partial(mesh.search, [spectrum_of(peptide_number(1))], where={"tissue": ["plasma", "serum"]}, deadline_ms=3000)
    return until("a hit has a context", lambda: (search()[1] or {}).get("deposits"))["lab-0000"]["1"]


with staged("--labs", 1, "--lab-replicas", 3, "--network-faults") as mesh, ThreadPoolExecutor() as pool:
    first, *others = mesh.nodes("lab")
    until("the deposit", lambda: mesh.at_lab(0, "/v1/deposits?name=a.mgf&tissue=plasma", library([1]).encode())[0] in (200, 201))
    until("every node has it", lambda: all((rows := listed(mesh, node=nth)) and rows[0].get("context") for nth in range(3)))
    time.sleep(2)
    with paused(*mesh.nodes("directory")):
        failing = [pool.submit(correct, mesh, first, tissue="plasma", disease="Ebola") for _ in range(1 if "control" in sys.argv else 2)]
        time.sleep(0.2)
        cut_off(mesh, [first], others)
        time.sleep(0.6)
    need("the corrections fail", 200 not in {it.result() for it in failing})
    time.sleep(5)
    until("the later correction is confirmed", lambda: correct(mesh, others[0], tissue="serum") == 200)
    time.sleep(11)
    print("11 s after the correction, a hit shows", before := shown(mesh))
    set_faults(mesh)
    time.sleep(11)
    print("11 s after the cut has healed, it shows", after := shown(mesh))
sys.exit(not before == after == {"tissue": "serum"})
