"""A deposit whose context comes from an SDRF file."""
from checks.harness.spectra import library
from checks.harness.users import listed
from checks.harness.verdict import until


def context_of(mesh, nth, sheet):
    """What run{nth}.mgf gets, and whether the curator is told of anything."""
    (mesh.folder / "sdrf.tsv").write_text(sheet)
    (file := mesh.folder / f"run{nth}.mgf").write_text(library([nth]))
    done = mesh.run("deposit", file, "--sdrf", mesh.folder / "sdrf.tsv", "--lab", "lab-0000")
    context = {} if done.returncode else until("it is listed", lambda: listed(mesh))[-1].get("context", {})
    print(repr(sheet.split("\n", 1)[1]), "gives", context, done.stderr)
    return context, done.returncode != 0 or "warning" in done.stdout + done.stderr
