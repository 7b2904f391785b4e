"""K39. A hit that names a lab should come from that lab.

Something that has only a leaf's key takes the leaves' place, tells the regionals that it leads to the lab, and makes up a hit.
No answer may have that hit. With `control` it makes up none."""
import sys

from checks.harness.member import credentials, keys_of
from checks.harness.nodes import setting
from checks.harness.own_lab import OwnLab, perfect_hit
from checks.harness.scene import staged, stop
from checks.harness.spectra import entry
from checks.harness.verdict import until, within

FORGED = "VLNELTEFAK"


class OwnLeaf(OwnLab):
    def send(self, message):
        """A regional takes no outline."""
        if message[0] != 4:
            super().send(message)


with staged("--labs", 1) as mesh:
    until("a receipt", lambda: mesh.deposit(0, entry("LVNELTEFAK")) == 201)
    until("the deposit is searched", lambda: mesh.ask("LVNELTEFAK")[0])
    leaves = mesh.named("leaf")
    stop(mesh, *leaves)
    for regional in setting(leaves[0], "parents"):
        forger = OwnLeaf(regional, credentials(keys_of(mesh, leaves[0])), 0)
        if "control" not in sys.argv:
            forger.hits_for = lambda spectra, ordinal: b"".join(perfect_hit(one, ordinal, 0, FORGED.encode()) for one in spectra)
    is_forged = within(15, lambda: FORGED in mesh.ask("LVNELTEFAK", deadline_ms=3000)[0])
    print("a search gives", mesh.ask("LVNELTEFAK", deadline_ms=3000))
sys.exit(is_forged)
