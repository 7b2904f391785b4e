"""P35. "Pass `--skip-existing` ... or `--replace` ... Neither lets a revoked researcher back in."

`add-researchers --replace` is slow to save its file of tokens, and meanwhile another command revokes one of its people, whose group a lab blocks.
In either order of the two commands, she would stay out. With `control`, she is revoked just before the sheet.
"""

import csv
import os
import subprocess
import sys
import time

from checks.harness.faults import compile_shim
from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import need, until, within

with founded(OperatedMesh) as mesh:
    mesh.join("hill")
    mesh.deposit("hill", 1)
    mesh.admin("add-researcher", "mallory", "--group", "rivals")
    mesh.run("policy", "block", "--group", "rivals", "--url", f"http://{mesh.http['hill']}", "--token", mesh.curators["hill"])
    sheet, tokens, hang = mesh.folder / "people.csv", mesh.folder / "out/tokens.csv", mesh.folder / "hang"
    sheet.write_text("name\nbo\nmallory\n")
    if "control" in sys.argv:
        mesh.admin("revoke-researcher", "mallory")
    else:
        hang.symlink_to(tokens.parent)  # So the disk is slow from when the command begins to save the tokens.
    admin = [mesh.binary, "admin", "--mesh", mesh.admin_folder]
    slow_disk = os.environ | {"LD_PRELOAD": str(compile_shim(mesh.folder, "hung_disk")), "HANG_WHILE": str(hang)}
    with subprocess.Popen([*admin, "add-researchers", sheet, "--tokens", tokens, "--replace"], env=slow_disk) as intake:
        if "control" not in sys.argv:
            try:
                until("the tokens are being saved", hang.exists)
                revoking = subprocess.Popen([*admin, "revoke-researcher", "mallory"])
                within(5, lambda: revoking.poll() is not None)
            finally:
                hang.unlink()
            need("she is revoked", revoking.wait() == 0)
    time.sleep(10)
    given = {row["name"]: row["token"] for row in csv.DictReader(tokens.read_text().splitlines())} if tokens.exists() else {}
    answer = mesh.search([1], token=given.get("mallory", "none"))
    print("the sheet exits with", intake.returncode, mesh.admin("researchers"), "her search:", answer, sep="\n")
    sys.exit("mallory" in mesh.admin("researchers") or bool(answer[2]))
