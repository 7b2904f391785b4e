"""access.md: a blocked researcher cannot tell from the coverage where a lab has no precursor.

A lab leaves two drained leaves, blocks its first researcher at once, and then stops. No link is cut."""
import time

from checks.harness.scene import stop
from checks.harness.spectra import PEAKS
from checks.harness.verdict import judge, within
from checks.probes.kits.tree_kit import add, filled

ELSEWHERE = [{"precursor_mz": 999, "charge": 2, **PEAKS}]


def the_block_outlasts_the_lab():
    with filled("--labs", 3) as mesh:
        home = mesh.named("leaf")
        for nth in range(2):
            add(mesh, f"leaf-far{nth}", home[0], tier="leaf", region="far")
        time.sleep(6)
        for leaf in home:
            mesh.run("admin", "drain", leaf["name"])
        mesh.run("policy", "block", mesh.layout["researchers"][1]["name"], "--lab", "lab-0000")
        stop(mesh, mesh.nodes("lab")[0])

        def is_ruled_out():
            status, answer = mesh.search(ELSEWHERE, 1)
            return status == 200 and "lab-0000" in answer["coverage"]["covered"]

        return within(10, is_ruled_out) and "the blocked researcher sees where the lab has no precursor"


judge(the_block_outlasts_the_lab)
