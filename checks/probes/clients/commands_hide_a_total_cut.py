"""Nothing crosses a total cut, but no command may hide that. A retirement and a lab's first block must name the nodes that have not heard,
and exit with 3. Once the cut has ended, the same command exits with 0."""
import json

from checks.harness.faults import cuts, set_faults
from checks.harness.scene import staged
from checks.harness.spectra import entry
from checks.harness.verdict import judge, until

HELD, ABSENT = "PEPTIDEWWK", "LVNELTEFAK"
RETIRE, BLOCK = ("admin", "retire", "lab-0000", 1, "--yes"), ("policy", "block", "researcher-0000", "--lab", "lab-0000")


def names(nodes):
    return sorted(node["name"] for node in nodes)


def during(cut, command, expected, afterwards):
    """`expected` gives the fields that the command must print. Each of their names must be in its warning too."""
    with staged("--labs", 1, "--network-faults") as mesh:
        until("the lab takes a deposit", lambda: mesh.deposit(0, entry(HELD)) == 201)
        until("it is searched", lambda: mesh.ask(HELD)[0])
        until("all is well", lambda: mesh.run("status").returncode == 0)
        set_faults(mesh, cut(mesh))
        until("the cut is felt", lambda: mesh.run("status").returncode == 2)
        if (done := mesh.run(*command)).returncode != 3:
            return f"it exits with {done.returncode}: {done.stdout} {done.stderr}"
        print(done.stderr.strip())
        said, wanted = json.loads(mesh.run(*command, "--json").stdout), expected(mesh)
        listed = [name for value in wanted.values() if isinstance(value, list) for name in value]
        if any(said[field] != value for field, value in wanted.items()) or any(name not in done.stderr for name in listed):
            return f"it says {said}, and not {wanted}"
        set_faults(mesh)
        until("the command succeeds after the cut", lambda: mesh.run(*command).returncode == 0, 60)
        return afterwards(mesh)


def gives_hits(mesh):
    return mesh.ask(HELD)[0] and "the command has succeeded, and the hits go on"


def shows_bins(mesh):
    return "lab-0000" in mesh.ask(ABSENT)[1]["covered"] and "the command has succeeded, and the lab is still ruled out"


def tiers(mesh):
    return mesh.nodes("gateway") + mesh.nodes("aggregator")


def a_retirement_reaches_no_node():
    return during(lambda mesh: cuts(mesh.nodes("directory"), tiers(mesh) + mesh.nodes("lab")), RETIRE,
                  lambda mesh: {"hits_stopped": False, "unheard_gateways": names(mesh.nodes("gateway")), "unheard_lab_nodes": ["lab-0000"]}, gives_hits)


def a_block_reaches_no_leaf():
    return during(lambda mesh: cuts(mesh.nodes("lab"), tiers(mesh)), BLOCK,
                  lambda mesh: {"heard_by_all": False, "unheard_nodes": names(tiers(mesh))}, shows_bins)


def a_block_reaches_all_but_one_gateway():
    return during(lambda mesh: cuts(mesh.nodes("gateway")[:1], mesh.nodes("aggregator")), BLOCK,
                  lambda mesh: {"heard_by_all": False, "unheard_nodes": names(mesh.nodes("gateway")[:1])}, shows_bins)


def a_block_reaches_not_even_the_directory():
    return during(lambda mesh: cuts(mesh.nodes("lab"), tiers(mesh) + mesh.nodes("directory")), BLOCK,
                  lambda mesh: {"heard_by_all": False, "unheard_nodes": []}, shows_bins)


judge(a_retirement_reaches_no_node, a_block_reaches_no_leaf, a_block_reaches_all_but_one_gateway, a_block_reaches_not_even_the_directory)
