"""W211. BRIEF-2, FRESH-1. A lab's only machine is cut off with a gateway. The administrator revokes it, and invites a new one under another name, with
`--add-node`. The new machine must confirm no withdrawal while the old one vouches for the deposit at that gateway.
Once the cut ends, the lab must go on with nobody's help."""
import shutil
import sys
import time

from checks.harness.folders import copy_folder
from checks.harness.manual_mesh import founded
from checks.harness.move_across_a_cut import TwoSites, cut_the_site_off
from checks.harness.silent_cuts import isolate, nft
from checks.harness.verdict import need, until, within

isolate()
with founded(TwoSites) as mesh:
    def withdraw():
        return mesh.at_lab("new", "/v1/deposits/1", method="DELETE")[0] == 200

    def has_hit(gateway):
        return mesh.search([1], gateway)[2].get(1)

    mesh.join("hill")
    mesh.deposit("hill", 1)
    until("the lab is searched", lambda: has_hit(1) and mesh.run("status").returncode == 0)

    cut_the_site_off(is_total=True)
    need("the revocation is recorded", mesh.run("admin", "revoke-certificate", "hill").returncode == 3)
    mesh.admin("invite", "hill", "--node", "hill-2", "--add-node", "--leaf", mesh.leaves[0], "--leaf", mesh.leaves[1])
    joined = mesh.try_to_join("hill-2", folder="new")
    need("the new machine joins", joined.returncode in (0, 3))
    copy_folder(mesh.folder / "hill/data/log", mesh.folder / "new/data/log", dirs_exist_ok=True)
    shutil.copy(mesh.folder / "hill/data/ledger", mesh.folder / "new/data")
    mesh.start("new")
    until("the new machine is searched", lambda: has_hit(0))
    if within(10, withdraw):
        time.sleep(11)
        print("the withdrawal is confirmed, and the cut-off gateway gives", stale := has_hit(1))
        sys.exit(bool(stale))
    need("the old machine still answers", has_hit(1))
    nft("flush chain ip cuts out\n")
    sys.exit(not within(40, withdraw))
