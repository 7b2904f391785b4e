"""OPS-6: the deployment works as written. deploy/compose.yaml: "docker compose run --rm -T lab join /dev/stdin --dir lab --no-start < hill-lab.invitation".

In a container, standard input is a pipe. With CONTROL=1 it is the file itself."""
import os
import subprocess
from checks.harness.machine import BINARY
from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import judge


def the_invitation_may_come_through_a_pipe():
    with founded(OperatedMesh) as mesh:
        mesh.invite("hill")
        with open(mesh.folder / "hill.invitation") as file:
            source = {"stdin": file} if os.environ.get("CONTROL") else {"input": file.read()}
            done = subprocess.run([BINARY, "join", "/dev/stdin", "--dir", "lab", "--no-start"], cwd=mesh.folder, capture_output=True, text=True, **source)
        return done.stderr if done.returncode else None


judge(the_invitation_may_come_through_a_pipe)
