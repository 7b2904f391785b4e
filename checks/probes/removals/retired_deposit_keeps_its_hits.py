"""REM-2: "A withdrawn or retired deposit's hits stop within 10 s, in searches, as_of and look-ups, and answers list it as retired."
The gateways are cut off from the directory, and the lab is not. The administrator retires a deposit."""
import time

from checks.harness.faults import cuts, set_faults
from checks.harness.scene import staged
from checks.harness.spectra import entry
from checks.harness.verdict import judge, until


def part(mesh, *pairs):
    set_faults(mesh, "".join(cuts(*pair) for pair in pairs))
    time.sleep(1)


def stage(remove, cut=slice(None), others_are_down=False):
    with staged("--labs", 1, "--network-faults") as mesh:
        for peptide in ("PEPTIDEWWK", "LVNELTEFAK"):
            until("the lab takes a deposit", lambda: mesh.deposit(0, entry(peptide)) == 201)
        until("it is searched", lambda: mesh.ask("PEPTIDEWWK")[0])
        time.sleep(17)  # A lab reads the directory once, 15 s after its start.
        gateways, replicas = ([node["name"] for node in mesh.nodes(role)] for role in ("gateway", "directory"))
        if cut:
            part(mesh, (gateways[cut], replicas))
        for node in mesh.nodes("gateway")[1:] * others_are_down:
            mesh.kill(node)
        until("the removal is confirmed", lambda: remove(mesh), 0)
        removed, last = time.monotonic(), None
        time.sleep(10.5)
        while (age := time.monotonic() - removed) < 40:
            hits, coverage = mesh.ask("PEPTIDEWWK")
            if hits:
                last = f"{age:.0f} s after the removal the answer has {hits}, with {coverage}"
            time.sleep(1)
        print("  the last answer:", hits, coverage)
        return last


retire = lambda mesh: mesh.run("admin", "retire", "lab-0000", 1, "--yes").returncode == 0


def retired_beside_cut_off_gateways():
    return stage(retire)


def retired_beside_one_cut_off_gateway_and_one_that_is_down():
    return stage(retire, slice(1), others_are_down=True)


def control_with_another_gateway_in_touch():
    return stage(retire, slice(1))


def control_without_the_cut():
    return stage(retire, cut=None)


def control_withdrawn_instead():
    return stage(lambda mesh: mesh.at_lab(0, "/v1/deposits/1", method="DELETE")[0] == 200)


judge(retired_beside_cut_off_gateways, retired_beside_one_cut_off_gateway_and_one_that_is_down, control_with_another_gateway_in_touch,
      control_without_the_cut, control_withdrawn_instead)
