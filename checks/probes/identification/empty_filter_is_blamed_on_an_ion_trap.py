"""context.md: with `--where`, `search`, `identify` and `lookup` "use only the deposits that match". identifying.md has the advice `--fragment-da 0.5` for
fragments that "were measured in an ion trap". `lookup` says "Only the deposits that match --where were used. Check its spelling".

A misspelt filter matches no deposit, so nothing is searched. `identify` must name the filter, as `lookup` does, and must not blame an ion trap. With the right
spelling it must identify the run, and not doubt the filter. `control`: only the right spelling is tried.
"""
from checks.harness.machine import real_data
from checks.probes.kits.science_kit import CONTROL, conclude, federation, identify

RUN = real_data() / "federation/queries.mgf.gz"
with federation("--organism", "human") as (mesh, out):
    right = identify(mesh, out / "right", RUN, "--where", "organism=human")
    faults = [(right["identified_spectra"] < 190 or any("--where" in each for each in right["warnings"])) and "the right filter is not served"]
    if not CONTROL:
        run = mesh.run("identify", RUN, "--where", "organism=humna", "-o", out / "misspelt")
        print(said := run.stdout + run.stderr)
        faults += ["--where" not in said and "the filter is not mentioned", "ion trap" in said and "an ion trap is blamed"]
conclude(*faults)
