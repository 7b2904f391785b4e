"""REM-8: "A revoked or replaced token [is] shut out within 10 s, and stays so through restarts and restores."

The directory begins again on empty disks. One token is then revoked and one replaced, while both gateways run. After that a backup is restored.
With CONTROL=1 the disks are not emptied."""
import os, shutil, time
from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import judge, need, until


def the_tokens_stay_shut_out():
    with founded(OperatedMesh) as mesh:
        mesh.join("hill")
        mesh.deposit("hill", 1)
        tokens = {"revoked": mesh.admin("add-researcher", "bo"), "replaced": mesh.admin("add-researcher", "cy")}
        until("the tokens work", lambda: all(mesh.search([1], token=token)[2].get(1) for token in tokens.values()))
        mesh.back_up()
        if not os.environ.get("CONTROL"):
            mesh.stop(*mesh.replicas)
            for replica in mesh.replicas:
                shutil.rmtree(mesh.folder / replica / "data")
            mesh.start(*mesh.replicas)
            mesh.until_healthy(*mesh.replicas)
        mesh.admin("revoke-researcher", "bo")
        mesh.admin("add-researcher", "cy", "--replace")
        time.sleep(11)
        need("the tokens are shut out", all(mesh.search([1], token=token)[0] == 401 for token in tokens.values()))
        mesh.restore_directory()
        time.sleep(12)
        return "; ".join(f"the {how} token gets {answer}" for how, token in tokens.items() if (answer := mesh.search([1], token=token))[0] != 401)


judge(the_tokens_stay_shut_out)
