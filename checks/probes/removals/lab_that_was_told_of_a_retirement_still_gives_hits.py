"""REM-2: a retired deposit's hits stop within 10 s. One gateway is cut off from the directory, and so are some or all nodes of the lab."""
import json, time

from checks.harness.client import call
from checks.harness.faults import cut_off
from checks.harness.scene import staged
from checks.harness.spectra import PEAKS, PRECURSORS, entry
from checks.harness.verdict import judge, until

QUERY = json.dumps({"spectra": [{"precursor_mz": PRECURSORS["PEPTIDEWWK"], "charge": 2, **PEAKS}]}).encode()


def stage(lab_nodes, cut_nodes, cut_gateways=None):
    with staged("--labs", 1, "--lab-replicas", lab_nodes, "--network-faults") as mesh:
        for peptide in ("PEPTIDEWWK", "LVNELTEFAK"):
            until("the lab takes a deposit", lambda: mesh.deposit(0, entry(peptide)) == 201)
        until("it is searched", lambda: mesh.ask("PEPTIDEWWK")[0])
        time.sleep(17)  # A lab reads the directory once, 15 s after its start.
        gateways, lab, replicas = ([node["name"] for node in mesh.nodes(role)] for role in ("gateway", "lab", "directory"))
        cut = gateways[:cut_gateways] + lab[:cut_nodes]
        cut_off(mesh, cut, replicas)
        time.sleep(1)
        until("it is retired", lambda: mesh.run("admin", "retire", "lab-0000", 1, "--yes").returncode == (3 if cut_nodes else 0), 0)
        removed, hits, asked, last = time.monotonic(), 0, 0, {}
        time.sleep(10.5)
        while time.monotonic() - removed < 25:
            for nth, gateway in enumerate(mesh.layout["gateways"]):
                status, answer = call(gateway + "/v1/search", mesh.token(0), QUERY)
                if status == 200:
                    last[nth] = len(answer["results"][0]["hits"]), answer["status"], answer["coverage"]
                    hits, asked = hits + last[nth][0], asked + 1
            time.sleep(0.2)
        print("  the last answers:", last)
        return hits and f"{hits} of {asked} answers had its hit, 10 to 25 s after the retirement"


def another_gateway_is_in_touch():
    return stage(1, 1, 1)


def one_node_of_two_is_in_touch():
    return stage(2, 1)


def one_node_of_three_is_in_touch():
    return stage(3, 2)


def two_nodes_of_three_are_in_touch():
    return stage(3, 1)


def control_the_lab_is_in_touch():
    return stage(2, 0)


judge(another_gateway_is_in_touch, one_node_of_two_is_in_touch, one_node_of_three_is_in_touch, two_nodes_of_three_are_in_touch, control_the_lab_is_in_touch)
