"""LIV-3, REM-2 ("The lab stays covered meanwhile"). The gateways and a replicated lab are cut off from the directory, and the leaves are not.
The administrator retires a deposit, and a leaf tells the node that answers (F450). Then each node stops in turn."""
import os, signal, time

from checks.harness.faults import cuts, set_faults
from checks.harness.scene import staged
from checks.harness.spectra import entry
from checks.harness.verdict import judge, until


def stage(retires_during_cut):
    with staged("--labs", 1, "--lab-replicas", 2, "--network-faults") as mesh:
        for peptide in ("PEPTIDEWWK", "LVNELTEFAK"):
            until("the lab takes a deposit", lambda: mesh.deposit(0, entry(peptide)) == 201)
        until("it is searched", lambda: mesh.ask("LVNELTEFAK")[0])
        retire = lambda: until("it is retired", lambda: mesh.run("admin", "retire", "lab-0000", 1, "--yes").returncode == (3 if retires_during_cut else 0), 0)
        retires_during_cut or retire()
        time.sleep(17)  # A lab reads the directory once, 15 s after its start.
        set_faults(mesh, cuts(mesh.nodes("directory"), mesh.nodes("gateway") + mesh.nodes("lab")))
        time.sleep(8)
        retires_during_cut and retire()
        for _ in range(40):
            mesh.ask("LVNELTEFAK"), time.sleep(0.25)
        for node in mesh.nodes("lab"):  # Either may be the one that was told.
            os.kill(node["pid"], signal.SIGSTOP)
            try:
                time.sleep(6)
                answers = [(time.sleep(0.25), mesh.ask("LVNELTEFAK"))[1] for _ in range(40)]
            finally:
                os.kill(node["pid"], signal.SIGCONT)
            if short := [coverage for hits, coverage in answers if not hits]:
                return f"{len(short)} of 40 answers lack the lab, from 6 s after {node['name']} stopped: {short[-1]}"
            time.sleep(6)


def one_node_of_two_stops():
    return stage(True)


def control_retired_before_the_cut():
    return stage(False)


judge(one_node_of_two_stops, control_retired_before_the_cut)
