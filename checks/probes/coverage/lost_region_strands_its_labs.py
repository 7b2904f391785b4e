"""LIV-1: "A lab that no fault touched for 5 s is healthy, and good batches cover it."

A region loses its machines for good, or just its two leaves. Its lab runs on, reaches the directory and gives receipts, and 14 other leaves are well.
It should be searched again within a minute. With CONTROL=1 one leaf and one regional of the region are spared."""
import time
from checks.harness.machine import CONTROL
from checks.harness.scene import staged
from checks.harness.spectra import entry
from checks.harness.users import await_complete
from checks.harness.verdict import judge, until


def lose(is_lost):
    with staged("--labs", 8, "--wan", "global") as mesh:
        await_complete(mesh)
        region = mesh.nodes("directory")[-1]["region"]
        place, lab = next((place, lab["name"]) for place, lab in enumerate(mesh.layout["labs"]) if mesh.node(lab["name"])["region"] == region)
        until("the lab takes a deposit", lambda: mesh.deposit(place, entry("PEPTIDEWWK")) == 201)
        until("it is searched", lambda: mesh.ask("PEPTIDEWWK")[0])
        is_spared = lambda node: CONTROL and node["role"] == "aggregator" and node["name"].endswith("-1")
        lost = [node for node in mesh.layout["nodes"] if node["region"] == region and is_lost(node) and not is_spared(node)]
        for node in lost:
            mesh.kill(node)
        print("lost", [node["name"] for node in lost], "; a deposit then gets", mesh.deposit(place, entry("AEFVEVTK")))
        end = time.monotonic() + 60
        while not (reply := mesh.ask("PEPTIDEWWK"))[0]:
            if time.monotonic() > end:
                return f"after 60 s {lab} is still {reply[1]['missing'].get(lab)}"
            time.sleep(1)


def whole_region():
    return lose(lambda node: node["role"] != "lab")


def both_leaves():
    return lose(lambda node: node["name"].startswith("leaf"))


judge(whole_region, both_leaves)
