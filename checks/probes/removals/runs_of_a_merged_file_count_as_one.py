"""U91. formats.md takes a merged MGF. Its runs x and y are replicates: the same peptides, and no spectrum in common. `--run x` and then `--run y` must both be
saved. The lab says that y has x's spectra, and its first advice erases x. With `withdrawn`, x is withdrawn first. With `control` each run has its own file."""
import random
import sys

from checks.harness.curating import command
from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number
from checks.harness.users import listed
from checks.harness.verdict import need


def noise(scan):
    rng = random.Random(scan)
    return "".join(f"{rng.uniform(150, 1200):.3f} {rng.randint(30, 150)}\n" for _ in range(20))


with staged("--labs", 1) as mesh:
    rows = [(run, scan, peptide_number(scan % 30)) for run, scans in (("x", range(1, 31)), ("y", range(31, 66))) for scan in scans]
    (table := mesh.folder / "all.tsv").write_text("run\tscan\tpeptide\n" + "".join(f"{run}\t{scan}\t{it}\n" for run, scan, it in rows))

    def send(own, *flags):
        kept = [row for row in rows if row[0] == own or "control" not in sys.argv]
        entries = (mgf(it, TITLE=f"{run}.{scan}.{scan}.2", SCANS=scan).replace("END IONS", noise(scan) + "END IONS") for run, scan, it in kept)
        (file := mesh.folder / "merged.mgf").write_text("".join(entries))
        return command(mesh, "deposit", file, "--identifications", table, "--prefiltered", "--run", own, *flags)

    need("x is saved", send("x"))
    "withdrawn" in sys.argv and command(mesh, "withdraw", 1, "--yes")
    if not (is_saved := send("y")):
        send("y", "--beside", 1) if "withdrawn" in sys.argv else send("y", "--replace=1")
    print([(row["deposit"], row["withdrawn"]) for row in listed(mesh)])
sys.exit(not is_saved)
