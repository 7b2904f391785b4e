"""REM-2, REM-4 (a node that missed a withdrawal "never passes it on"). The gateways and one node of a lab of three are cut off from the directory,
and that node is paused. A deposit is withdrawn, and answers list it as retired. The node wakes as its peers stop, and is asked for the peaks."""
import os, signal, time

from checks.harness.client import call
from checks.harness.faults import cuts, set_faults
from checks.harness.scene import staged, stop
from checks.harness.spectra import entry
from checks.harness.users import at_node
from checks.harness.verdict import judge, until


def stage(is_gateway_cut):
    with staged("--labs", 1, "--lab-replicas", 3, "--network-faults", "--set", "lab.peaks_shown_per_hour=1000") as mesh:
        first, second, third = mesh.nodes("lab")
        peaks = lambda: call(mesh.layout["gateways"][0] + "/v1/peaks?lab=lab-0000&deposit=1&index=0", mesh.token(0))
        until("the lab takes a deposit", lambda: mesh.deposit(0, entry("PEPTIDEWWK")) == 201)
        until("its peaks are shown", lambda: peaks()[0] == 200)
        time.sleep(2)
        set_faults(mesh, cuts(mesh.nodes("directory"), [third] + mesh.nodes("gateway") * is_gateway_cut))
        time.sleep(1)
        os.kill(third["pid"], signal.SIGSTOP)
        try:
            time.sleep(4)
            until("it is withdrawn", lambda: at_node(mesh, first, "/v1/deposits/1", method="DELETE")[0] == 200)
            time.sleep(11)
            until("answers list it as retired", lambda: mesh.ask("PEPTIDEWWK")[1].get("retired"))
            stop(mesh, first, second)
        finally:
            os.kill(third["pid"], signal.SIGCONT)
        replies = [(time.sleep(0.5), peaks())[1] for _ in range(12)]
        if shown := [body for status, body in replies if status == 200]:
            return f"{len(shown)} of 12 requests got the withdrawn peaks: {shown[-1]['mz']}; a search now gives {mesh.ask('PEPTIDEWWK')}"


def gateway_is_cut_off():
    return stage(True)


def control_gateway_reads_the_directory():
    return stage(False)


judge(gateway_is_cut_off, control_gateway_reads_the_directory)
