"""REM-8 ("A revoked certificate [is] shut out within 10 s, open connections too"). One regional aggregator's disk hangs: a preloaded library
holds its syncs. The administrator revokes a leaf's certificate, and later a gateway's. That gateway must then reach no lab. Needs cc."""
import time

from checks.harness.faults import with_disk_that_can_hang
from checks.harness.scene import staged
from checks.harness.spectra import entry
from checks.harness.verdict import judge, until


def stage(hangs):
    with staged("--labs", 1) as mesh:
        regional = next(node for node in mesh.nodes("aggregator") if node["name"] == "regional-0-0")
        flag = with_disk_that_can_hang(mesh, regional)
        until("the lab takes a deposit", lambda: mesh.deposit(0, entry("PEPTIDEWWK")) == 201)
        time.sleep(4)
        until("it is searched", lambda: mesh.ask("PEPTIDEWWK")[0])
        try:
            hangs and flag.touch()
            for name, wait in (("leaf-0-1", 3), (mesh.nodes("gateway")[0]["name"], 12)):
                until("it is revoked", lambda: mesh.run("admin", "revoke-certificate", name).returncode == 0, 0)
                time.sleep(wait)
            answers = [(time.sleep(0.25), mesh.ask("PEPTIDEWWK"))[1] for _ in range(20)]
        finally:
            flag.unlink(missing_ok=True)
        if served := [coverage for hits, coverage in answers if hits]:
            return f"the revoked gateway got the lab's hits in {len(served)} of 20 answers, from 12 s after its revocation: {served[-1]}"


def one_regionals_disk_hangs():
    return stage(True)


def control_sound_disk():
    return stage(False)


judge(one_regionals_disk_hangs, control_sound_disk)
