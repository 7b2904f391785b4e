"""A researcher is revoked, and a newcomer asks for the same name. It may be refused, or be given with no rights."""
import time

from checks.harness.scene import staged
from checks.harness.spectra import entry
from checks.harness.verdict import judge, until


def is_inherited(right):
    with staged("--labs", 1, "--guarded") as mesh:
        assert mesh.deposit(0, entry("AEFVEVTK")) == 201
        for change in (right, ("block", "--everyone")):
            assert mesh.run("policy", *change, "--lab", "lab-0000").returncode == 0

        def add(*flags):
            run = mesh.run("admin", "add-researcher", "kli", *flags)
            mesh.layout["researchers"][0]["token"] = run.stdout.strip()
            return run.returncode == 0

        assert add("--group", "clinical")
        until("the first holder may search", lambda: mesh.ask("AEFVEVTK")[0])
        assert mesh.run("admin", "revoke-researcher", "kli").returncode == 0
        if not add():
            return False
        time.sleep(10)
        return bool(mesh.ask("AEFVEVTK")[0])


def a_name_passes_nothing_on():
    rights = (("allow", "--group", "clinical"), ("trust", "kli"))
    return "; ".join(f"the newcomer inherits `policy {' '.join(right)}`" for right in rights if is_inherited(right)) or None


judge(a_name_passes_nothing_on)
