"""design/directory.md: after a restore, "repeat every `spectramesh admin` command given since the backup. [...] The commands work even
on a lab or a researcher that the directory has forgotten". Since the backup, ada was put in a group that hill blocks, and later got a new token.
After both commands are repeated in their order, hill must decline her. With `control`, she got the token first."""
import sys
import time

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import until

COMMANDS = [("add-to-group", "industry", "ada"), ("add-researcher", "ada", "--replace")][::-1 if "control" in sys.argv[1:] else 1]
with founded(OperatedMesh) as mesh:
    def give_commands():
        for command in COMMANDS:
            done = mesh.run("admin", *command)
            mesh.token = done.stdout.strip() if "--replace" in command else mesh.token
            if done.returncode:
                print(*command, "fails:", done.stderr.strip())
        is_final = lambda got: got[2].get(1) or got[1].get("missing") == {"hill": "declined"}
        return until("hill answers or declines", lambda: is_final(got := mesh.search([1])) and got)

    mesh.join("hill")
    mesh.deposit("hill", 1)
    until(
        "the block",
        lambda: mesh.run("policy", "block", "--group", "industry", "--url", f"http://{mesh.http['hill']}", "--token", mesh.curators["hill"]).returncode == 0,
    )
    mesh.back_up()
    until("ada is declined", lambda: not give_commands()[2][1])
    mesh.restore_directory()
    time.sleep(5)
    got = give_commands()
    print(f"ada gets {got}" if got[2][1] else "holds")
    sys.exit(bool(got[2][1]))
