"""LM1. "A revoked token ... is shut out within 10 s."

The site of the gateways, the aggregators and the lab loses the directory and the administrator. bo is revoked, and must get no hit 12 s later.
With `control` there is no cut."""
import os
import sys
import time

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.silent_cuts import isolate, nft
from checks.harness.verdict import until

SITE, ADMINISTRATOR = 5000, 5001


class WithSiteApart(OperatedMesh):
    def start(self, *names):
        own = os.getegid()
        for name in names:
            os.setegid(SITE if name.startswith(("gateway", "regional", "leaf", "hill")) else own)
            super().start(name)
        os.setegid(own)


isolate()
with founded(WithSiteApart) as mesh:
    mesh.join("hill")
    mesh.deposit("hill", 1)
    bo = mesh.admin("add-researcher", "bo")
    hits = lambda: mesh.search([1], token=bo)[2].get(1)
    until("bo searches", hits)
    time.sleep(3)
    if "control" not in sys.argv:
        nft("add table ip cuts\nadd chain ip cuts out { type filter hook output priority 0; }\n"
            f"add rule ip cuts out meta skgid {SITE} tcp dport {{ 7000, 7100-7102 }} drop\n"
            f"add rule ip cuts out meta skgid {ADMINISTRATOR} tcp dport != {{ 7000, 7100-7102 }} drop\n")
    time.sleep(3)
    own = os.getegid()
    os.setegid(ADMINISTRATOR)
    done = until("the revocation is recorded", lambda: (ended := mesh.run("admin", "revoke-researcher", "bo")).returncode in (0, 3) and ended)
    os.setegid(own)
    print("revoke-researcher exits with", done.returncode, done.stdout, done.stderr)
    time.sleep(12)
    print(leaks := sum(time.sleep(1) or bool(hits()) for _ in range(10)), "of 10 searches with the revoked token have a hit")
sys.exit(bool(leaks))
