"""U112. withdrawal.md: "With another table or other flags, the file is refused too". Run x of a merged MGF is withdrawn. With a grown table, it is
published again if --run names it with its folder, or with `bare` if --run is left out. With `control` the flag is spelt as before."""
import random
import sys

from checks.harness.curating import command
from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number
from checks.harness.users import listed
from checks.harness.verdict import need

RUNS = {"x": range(40), "y": range(100, 145)}


def entry(run, scan, number):
    rng = random.Random(f"{run}{scan}")
    noise = "".join(f"{rng.uniform(150, 1200):.3f} {rng.randint(30, 150)}\n" for _ in range(20))
    return mgf(peptide_number(number), TITLE=f"{run}.{scan}.{scan}.2", SCANS=scan).replace("END IONS", noise + "END IONS")


with staged("--labs", 1) as mesh:
    def send(own, without, *flags):
        """The table has the matches of one run, less its first so many."""
        runs = RUNS
        (file := mesh.folder / "merged.mgf").write_text("".join(entry(run, scan, it) for run in runs for scan, it in enumerate(RUNS[run], 101)))
        rows = [f"plate1/{own}\t{own}.{scan}.{scan}.2\t{peptide_number(it)}\n" for scan, it in enumerate(RUNS[own], 101)]
        (table := mesh.folder / f"{own}.tsv").write_text("run\ttitle\tpeptide\n" + "".join(rows[without:]))
        return command(mesh, "deposit", file, "--identifications", table, "--prefiltered", *flags)

    need("x is saved and withdrawn", send("x", 2, "--run", "x") and command(mesh, "withdraw", 1, "--yes"))
    send("x", 1, *(["--run", "x"] if "control" in sys.argv else [] if "bare" in sys.argv else ["--run", "plate1/x.raw"]))
    print(live := [row["spectra"] for row in listed(mesh) if not row["withdrawn"]])
sys.exit(bool(live))
