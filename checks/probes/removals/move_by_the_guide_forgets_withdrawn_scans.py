"""TO5. "Any upload that has one of the deposit's scans is refused with 409, whatever file, table or flags it comes with" (withdrawal.md; COPY-3).

A lab of one node withdraws a library, and then moves to a new machine by the steps of operating.md: its folder with the old keys, from the backup that was made
after the join, and the present `log/`, `ledger` and policy's file. The same 50 scans under other titles must still be refused.

With `control`, `withdrawn-hashes/` is copied too, which those steps do not name."""
import shutil
import subprocess
import sys
import time

from checks.harness.folders import copy_folder
from checks.harness.launcher import run
from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.spectra import mgf, peptide_number
from checks.harness.verdict import need, until, within

with founded(OperatedMesh) as mesh:
    def curate(*words):
        done = run(*words, "--url", f"http://{mesh.http['hill']}", "--token", mesh.curators["hill"], binary=mesh.binary, stdin=subprocess.DEVNULL)
        print(f"`{words[0]}` exits with {done.returncode}: {(done.stdout + done.stderr).strip()}")
        return done.returncode == 0

    def deposit(title):
        (file := mesh.folder / f"{title}.mgf").write_text("".join(mgf(peptide_number(n), SEQ=peptide_number(n), TITLE=f"{title}-{n}") for n in range(50)))
        return curate("deposit", file)

    home, old = mesh.folder / "hill", mesh.folder / "old"
    mesh.join("hill")
    mesh.until_healthy("hill")
    copy_folder(home, mesh.folder / "backup")
    need("the lab is set up", curate("policy", "trust", "ada") and deposit("first") and curate("withdraw", 1, "--yes"))
    until("the file is erased", lambda: not list((home / "data/log").glob("*.deposit")))
    need("the old machine refuses a copy", not deposit("copy"))

    mesh.stop("hill")
    shutil.move(home, old)
    copy_folder(mesh.folder / "backup", home)
    mesh.invite("hill", replace=True)
    need("the new machine joins", mesh.try_to_join("hill").returncode == 0)
    for name in ("data/ledger", "policy.toml"):
        shutil.copy2(old / name, home / name)
    for name in ["data/log", *["data/withdrawn-hashes"] * ("control" in sys.argv)]:
        shutil.copytree(old / name, home / name, dirs_exist_ok=True)
    mesh.start("hill")
    print("`status` calls the mesh well:", within(20, lambda: mesh.run("status").returncode == 0))
    print(mesh.run("lab", "doctor", "--config", home / "node.toml").stdout)
    curate("lab", "deposits")

    deposit("copy")
    time.sleep(10)
    print(answer := until("a complete answer", lambda: (it := mesh.search([1]))[0] == "complete" and it))
    sys.exit(bool(answer[2][1]))
