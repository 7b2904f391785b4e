"""outbreak.md, of `follow`: a match "is printed once", "nothing can lose it", and "The state keeps each mesh apart".

A researcher follows a file through a tunnel, which then leads to another mesh. That mesh's match must be printed. With `control` it has a tunnel of its own."""
import sys

from checks.harness.launcher import run
from checks.harness.relays import Relay
from checks.harness.scene import staged
from checks.harness.spectra import library, mgf, peptide_number
from checks.harness.users import await_count
from checks.harness.verdict import need

with staged("--labs", 1) as first, staged("--labs", 2) as second:
    (file := first.folder / "unknown.mgf").write_text(mgf(peptide_number(7), TITLE="patient 1"))
    for mesh, lab in ((first, 0), (second, 1)):
        need("the library is saved", mesh.deposit(lab, library(range(20)).encode()) == 201)
        await_count(mesh, f"lab-{lab:04}", 1)
    tunnel, other = (Relay(it.layout["gateways"][0].removeprefix("http://")) for it in (first, second))
    follow = lambda mesh, way: run("follow", file, "--once", "--url", f"http://{way.address}", "--token", mesh.token(0))
    need("the first mesh's match is printed", follow(first, tunnel).stdout)
    tunnel.target = other.target
    need("the round is complete", (last := follow(second, other if "control" in sys.argv else tunnel)).returncode == 0)
sys.exit("lab-0001" not in last.stdout)
