"""REM-2: a retired deposit's hits stop within 10 s, and the lab stays covered. A lab and the first gateway are cut off from the directory,
which only some other nodes hear. The administrator retires one of the lab's deposits."""
import time

from checks.harness.faults import cuts, set_faults
from checks.harness.scene import staged
from checks.harness.spectra import entry
from checks.harness.verdict import judge, until


def stage(hearing, restarts=False, other_cuts=lambda mesh: ""):
    with staged("--labs", 2, "--lab-replicas", 2, "--network-faults") as mesh:
        for peptide in ("PEPTIDEWWK", "LVNELTEFAK"):
            until("the lab takes a deposit", lambda: mesh.deposit(0, entry(peptide)) == 201)
        until("it is searched", lambda: mesh.ask("PEPTIDEWWK")[0] and mesh.ask("LVNELTEFAK")[0])
        deaf = [node for role in ("gateway", "aggregator", "lab") for node in mesh.nodes(role) if node not in hearing(mesh)]
        set_faults(mesh, cuts(mesh.nodes("directory"), deaf) + other_cuts(mesh))
        time.sleep(1)
        if restarts:
            for step in (mesh.kill, lambda _: time.sleep(0.2), mesh.restart):
                [step(replica) for replica in mesh.nodes("directory")]
        until("it is retired", lambda: mesh.run("admin", "retire", "lab-0000", 1, "--yes").returncode == 3)
        time.sleep(10)
        for _ in range(20):
            (hits, coverage), (kept, other) = mesh.ask("PEPTIDEWWK"), mesh.ask("LVNELTEFAK")
            if hits or not kept:
                return f"the answers have {hits} and {kept}, with {coverage} and {other}"
            time.sleep(0.1)


def nodes_of(mesh, lab):
    return [node for node in mesh.nodes("lab") if node["name"].startswith(lab)]


def leaves(mesh):
    return [node for node in mesh.nodes("aggregator") if "leaf" in node["name"]]


def only_another_lab_hears():
    return stage(lambda mesh: nodes_of(mesh, "lab-0001"))


def only_the_aggregators_hear_a_directory_that_has_restarted():
    return stage(lambda mesh: mesh.nodes("aggregator"), restarts=True)


def only_another_gateway_hears_a_directory_that_has_restarted():
    return stage(lambda mesh: mesh.nodes("gateway")[1:], restarts=True)


def the_only_way_leads_through_a_peer():
    """The leaf that hears reaches one node of the lab alone, and that node no other leaf."""
    def other_cuts(mesh):
        leaf, node = leaves(mesh)[0], nodes_of(mesh, "lab-0000")[0]
        return cuts([leaf], [one for one in mesh.layout["nodes"] if one not in [leaf, node, *mesh.nodes("directory")]]) + cuts([node], leaves(mesh)[1:])
    return stage(lambda mesh: leaves(mesh)[:1], other_cuts=other_cuts)


judge(only_another_lab_hears, only_the_aggregators_hear_a_directory_that_has_restarted, only_another_gateway_hears_a_directory_that_has_restarted, the_only_way_leads_through_a_peer)
