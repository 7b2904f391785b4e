"""REM-6: "A removal takes nothing else." `revoke-certificate`: "Shut one node out permanently."

Two labs each call their node `server`, and one of them has its key revoked by name. With CONTROL=1 the names differ."""
import os, time
from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import judge, until


def the_other_lab_is_still_covered():
    with founded(OperatedMesh) as mesh:
        for number, lab in enumerate(["hill", "dale"]):
            node = "other" if os.environ.get("CONTROL") and lab == "dale" else "server"
            invited = mesh.run("admin", "invite", lab, "--node", node, "--leaf", mesh.leaves[0], "--leaf", mesh.leaves[1])
            if invited.returncode and lab == "dale":
                return None  # Refusing the name is a cure.
            until(f"{lab} joins", lambda: mesh.try_to_join(node, folder=lab).returncode == 0)
            mesh.start(lab)
            mesh.deposit(lab, number)
        until("both are covered", lambda: mesh.search([0, 1])[0] == "complete")
        done = mesh.run("admin", "revoke-certificate", "server")
        time.sleep(11)
        if not (answer := mesh.search([0, 1]))[1]["covered"]:
            return f"both labs are shut out: {answer}; the command said {done.stdout!r}"


judge(the_other_lab_is_still_covered)
