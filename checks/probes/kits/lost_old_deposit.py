"""A deposit of two entries that 0.3.0 made, and that its lab loses after the upgrade."""
import shutil

from checks.harness.launcher import run
from checks.harness.scene import upgrade_stopped
from checks.harness.users import listed
from checks.harness.verdict import need, until, within


def is_restored(mesh, old, *arguments):
    """Whether the same arguments of `deposit` bring it back."""
    words = ["deposit", *arguments, "--lab", "lab-0000", "--mesh", mesh.folder]
    need("0.3.0 saves both entries", run(*words, binary=old).returncode == 0 and listed(mesh)[0]["spectra"] == 2)
    [lab] = mesh.nodes("lab")
    upgrade_stopped(mesh, lambda: shutil.rmtree(lab["data_dir"]))
    until("the lab misses it", lambda: any("restore" in row for row in listed(mesh)))
    done = run(*words)
    print(done.stdout, done.stderr)
    return within(3, lambda: [(row["deposit"], row["spectra"], "restore" in row) for row in listed(mesh)] == [(1, 2, False)])
