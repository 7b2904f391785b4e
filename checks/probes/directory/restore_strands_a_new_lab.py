"""SAV-10: "After the directory is restored from a backup, labs put back ... their membership, by themselves."

A lab joins with --no-start, as the deployment guide says, and its node first starts after the directory has been restored.
With CONTROL=1 the node has run once before."""
import os
from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import judge, within


def the_lab_becomes_a_member_again():
    with founded(OperatedMesh) as mesh:
        mesh.back_up()
        mesh.join("hill", start=False)
        if os.environ.get("CONTROL"):
            mesh.start("hill")
            mesh.deposit("hill", 1)
            mesh.stop("hill")
        mesh.restore_directory()
        mesh.start("hill")
        if not within(40, lambda: mesh.try_to_deposit("hill", 10)[0] in (200, 201)):
            return (f"a deposit gets {mesh.try_to_deposit('hill', 10)}, `status` exits with {mesh.run('status').returncode}, "
                    f"the answer is {mesh.search([10])}, and `join` says: {mesh.try_to_join('hill').stdout}")


judge(the_lab_becomes_a_member_again)
