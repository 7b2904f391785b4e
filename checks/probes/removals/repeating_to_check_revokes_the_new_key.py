"""P55. operating.md, of exit code 3: "Each hears by itself when it is back. Repeat the command to check." The command says the same.

A lab's key is revoked while a gateway is down, which exits with 3. The lab gets a new key by the guide. When the gateway is back, the administrator
does what the warning said. With `control`, the check comes before the new key.
"""

import re
import sys

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import until, within

with founded(OperatedMesh) as mesh:
    def give_a_new_key():
        mesh.invite("hill")
        mesh.stop("hill")
        until("the lab joins again", lambda: mesh.try_to_join("hill", "--old-machine-is-stopped").returncode == 0)
        mesh.start("hill")
        mesh.deposit("hill", 2)

    def check_as_advised():
        mesh.start("gateway-1")
        if first.returncode == 3 and re.search("[Rr]epeat this command to check", first.stderr):
            print("the check:", mesh.run("admin", "revoke-certificate", "hill").stdout)

    mesh.join("hill")
    mesh.deposit("hill", 1)
    mesh.stop("gateway-1")
    first = mesh.run("admin", "revoke-certificate", "hill")
    print(f"exit {first.returncode}:", first.stdout, first.stderr)
    for step in (check_as_advised, give_a_new_key) if "control" in sys.argv else (give_a_new_key, check_as_advised):
        step()
    is_shut_out = within(12, lambda: "revoked" in str(mesh.at_lab("hill", "/healthz")))
    print(mesh.at_lab("hill", "/healthz"), mesh.search([1]))
    sys.exit(is_shut_out)
