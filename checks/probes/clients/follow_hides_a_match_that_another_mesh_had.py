"""outbreak.md: a match "is printed once", and "nothing can lose it". sightings.md names the only cases in which `follow --sightings` prints a row again.

A researcher tries `follow` on a mesh of their own, and then follows the same file in another mesh, where a lab holds the peptide. That match must be
printed. Then they follow its sightings, and name the same mesh's gateways in another order. No row may come again.
With `control`, the trial has a state of its own, and the order stays."""
import sys

from checks.harness.launcher import run
from checks.harness.scene import staged
from checks.harness.spectra import library, mgf, peptide_number
from checks.harness.users import await_count
from checks.harness.verdict import need

IS_CONTROL = "control" in sys.argv
with staged("--labs", 1) as trial, staged("--labs", 2) as real:
    (file := trial.folder / "unknown.mgf").write_text(mgf(peptide_number(7), TITLE="patient 1"))
    for mesh, lab in ((trial, 0), (real, 1)):
        need("the library is saved", mesh.deposit(lab, library(range(20)).encode()) == 201)
        await_count(mesh, f"lab-{lab:04}", 1)

    def follow(mesh, *flags: object, step: int = 1) -> list[str]:
        done = run("follow", file, "--once", "--url", ",".join(mesh.layout["gateways"][::step]), "--token", mesh.token(0), *flags)
        print(f"exit {done.returncode}: {done.stdout}{done.stderr}")
        need("the round is complete", done.returncode == 0)
        return done.stdout.splitlines()

    need("the trial prints the match", follow(trial, *(("--state", trial.folder / "trial.json") if IS_CONTROL else ())))
    matches = follow(real)
    need("the first round prints the sighting", follow(real, "--sightings"))
    repeated = follow(real, "--sightings", step=1 if IS_CONTROL else -1)
    print(f"matches printed for the second mesh: {len(matches)}, sightings printed again: {len(repeated)}")
sys.exit(len(matches) != 1 or bool(repeated))
