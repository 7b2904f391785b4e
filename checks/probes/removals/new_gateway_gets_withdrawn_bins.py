"""LM3. What a withdrawn deposit showed of its precursors should reach nobody who has not yet seen it.

A lab has one deposit. It saves a second with ten other precursors, and withdraws that. The directory is then read from its beginning with a gateway's key,
as a new gateway does. The lab must have as many bins as before. With `control` the second deposit has the precursor of the first."""
import struct
import sys

from checks.harness.member import caller, number
from checks.harness.nodes import leader_of
from checks.harness.scene import staged
from checks.harness.spectra import entry, library
from checks.harness.verdict import need, until, within

ALL_CHANGES = b"\x04\x00\x00\x00" + number(1 << 20)
ROARING = struct.pack("<I", 12346)

with staged("--labs", 1) as mesh:
    def bins():
        """The lab's are the only bitmap in the reply. Its head has the size of each container, less one."""
        is_good, reply = caller(mesh, mesh.nodes("gateway")[0]["name"], leader_of(mesh.nodes("directory"))).call(ALL_CHANGES)
        if not is_good:
            return None
        need("the reply has a bitmap", (at := reply.find(ROARING, reply.find(b"lab-0000"))) > 0)
        [containers] = struct.unpack_from("<I", reply, at + 4)
        return sum(struct.unpack_from("<HH", reply, at + 8 + 4 * nth)[1] + 1 for nth in range(containers))

    until("the first receipt", lambda: mesh.deposit(0, entry("LVNELTEFAK")) == 201)
    before = until("the lab has bins", bins)
    second = entry("VLNELTEFAK", 582.3190) if "control" in sys.argv else library(range(10)).encode()
    until("the second receipt", lambda: mesh.deposit(0, second, "second.mgf") == 201)
    until("the withdrawal", lambda: mesh.at_lab(0, "/v1/deposits/2", method="DELETE")[0] == 200)
    is_right = within(12, lambda: bins() == before, pause=1)
    print(f"the lab had {before} bins before the deposit, and has {bins()} after its withdrawal")
sys.exit(not is_right)
