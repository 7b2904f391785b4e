"""UPGRADE-1, FILE-5, and: a lab with nodes of both releases works.

A deposit of 0.3.0 is replaced at a new node, and loses its decoy. The same request, repeated at a node of 0.3.0, withdraws the corrected deposit and
saves the decoy again. That node even advises it: its receipt calls the corrected reading that of "an earlier release". Each change of node makes
another deposit. With `control`, the request is repeated at the new node."""
import os
import sys

from checks.harness.machine import BINARY
from checks.harness.nodes import until_healthy
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import peptide_number, spectrum_of
from checks.harness.users import at_node, hits_of
from checks.harness.verdict import need, until, within

CONTROL = "control" in sys.argv
need("SPECTRAMESH_OLD names the binary of 0.3.0", OLD := os.environ.get("SPECTRAMESH_OLD"))
HEAD = "PrecursorMz\tProductMz\tLibraryIntensity\tModifiedPeptide\tPrecursorCharge"


def rows(number, more=""):
    it = spectrum_of(peptide := peptide_number(number))
    return "".join(f"{it['precursor_mz']}\t{mz}\t5\t{peptide}\t2{more}\n" for mz in it["mz"])


TABLE = (f"{HEAD}\tProteinIds\n" + rows(1, "\tP1") + rows(2, "\trev_P1")).encode()
with staged("--labs", 1, "--lab-replicas", 3, binary=OLD) as mesh:
    def send(node, query=""):
        path = f"/v1/deposits?name=a.tsv{query}"
        status, receipt = until("the node answers", lambda: (reply := at_node(mesh, node, path, TABLE))[0] in (200, 201, 409) and reply)
        print(node["name"], query, status, {key: receipt.get(key) for key in ("deposit", "spectra", "replaced", "warnings")})
        return receipt.get("spectra")

    new, old, _ = mesh.nodes("lab")
    need("0.3.0 keeps the decoy", send(old) == 2)
    stop(mesh, new)
    new["argv"][0] = BINARY
    start(mesh, new)
    until_healthy(new)
    need("the new node leaves it out", send(new, "&replace=known") == 1)
    until("the decoy is gone", lambda: hits_of(mesh, peptide_number(1)) and not hits_of(mesh, peptide_number(2)))
    send(old)
    count = send(new if CONTROL else old, "&replace=known")
    sys.exit(count == 2 and bool(within(10, lambda: hits_of(mesh, peptide_number(2)))))
