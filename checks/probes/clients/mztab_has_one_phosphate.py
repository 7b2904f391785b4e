"""mzTab 1.0, section 5.8, forbids terms that name no modification. A phosphate that may be on either of two residues was written as two such terms."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import entry
from checks.harness.users import await_count
from checks.harness.verdict import need

with staged("--labs", 1) as mesh:
    need("the library is saved", mesh.deposit(0, entry("LVS[Phospho#g1]ELT[#g1]EFAK", 608.7967)) == 201)
    await_count(mesh, "lab-0000", 1)
    (query := mesh.folder / "query.mgf").write_bytes(entry("X", 608.7967).replace(b"SEQ=X\n", b""))
    need("search works", mesh.run("search", query, "-o", mesh.folder / "hits.mztab", "--deadline-ms", 5000).returncode == 0)
    head, row = (line.split("\t") for line in (mesh.folder / "hits.mztab").read_text().splitlines() if line.startswith(("PSH", "PSM")))
print(written := row[head.index("modifications")])
sys.exit(written != "3|6-UNIMOD:21")
