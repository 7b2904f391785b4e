"""outbreak.md, of `follow`: a match "is printed once", "nothing can lose it", and "The state keeps each mesh apart".

A researcher follows a file in one mesh. They turn to another, but still have the first one's token, which is refused. With the right token,
the second mesh's match must be printed. With `control`, the refused try has a mistyped token, which no mesh knows."""
import sys

from checks.harness.launcher import run
from checks.harness.scene import staged
from checks.harness.spectra import library, mgf, peptide_number
from checks.harness.users import await_count
from checks.harness.verdict import need

with staged("--labs", 1) as first, staged("--labs", 2) as second:
    (file := first.folder / "unknown.mgf").write_text(mgf(peptide_number(7), TITLE="patient 1"))
    for mesh, lab in ((first, 0), (second, 1)):
        need("the library is saved", mesh.deposit(lab, library(range(20)).encode()) == 201)
        await_count(mesh, f"lab-{lab:04}", 1)

    def follow(mesh, token: str):
        done = run("follow", file, "--once", "--url", mesh.layout["gateways"][0], "--token", token)
        print(f"exit {done.returncode}: {done.stdout}{done.stderr}")
        return done

    need("the first mesh's match is printed", follow(first, first.token(0)).stdout)
    need("the wrong token is refused", follow(second, "mistyped" if "control" in sys.argv else first.token(0)).returncode != 0)
    need("the round is complete", (last := follow(second, second.token(0))).returncode == 0)
sys.exit("lab-0001" not in last.stdout)
