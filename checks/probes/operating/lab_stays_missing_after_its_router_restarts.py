"""promises.md: "Five seconds after a fault ends, its labs are covered again". The lab's NAT router or firewall forgets its connections, and new ones work at once.
The lab leaves it to the kernel to notice, which takes 8 s, and begins to count again when the lab writes, as it does after a deposit or a change of policy.
In the control the router answers the old connections with a reset. Needs root and nftables; changes nothing outside its own network namespace."""
import threading, time

from checks.harness.scene import staged
from checks.harness.silent_cuts import Network, isolate, nft
from checks.harness.spectra import entry
from checks.harness.verdict import judge, until
isolate()


def missing_for_too_long(verdict, write_after=None):
    nft("flush ruleset\n")
    with staged("--labs", 1) as mesh:
        network = Network(mesh)
        until("a deposit is taken", lambda: mesh.deposit(0, entry("PEPTIDEWWK")) == 201)
        until("it is searched", lambda: mesh.ask("PEPTIDEWWK")[0])
        time.sleep(2)
        network.forget_connections(mesh.nodes("lab"), verdict)
        began = last_missing = time.monotonic()
        if write_after:
            threading.Timer(write_after, mesh.run, ("policy", "block", "mallory", "--lab", "lab-0000")).start()
        while (sent := time.monotonic()) < began + 22:
            last_missing = last_missing if mesh.ask("PEPTIDEWWK")[0] else sent
            time.sleep(0.1)
        return f"the lab is missing for {last_missing - began:.1f} s" if last_missing - began > 5 else None


def control():
    return missing_for_too_long("reject with tcp reset")


def silently():
    return missing_for_too_long("drop")


def silently_with_a_change_of_policy():
    return missing_for_too_long("drop", write_after=5)


judge(control, silently, silently_with_a_change_of_policy)
