"""U114. Run x of a merged MGF is withdrawn, and run y is live. x is sent again with a better table. The advised --replace=1 is refused, since the files
"have spectra of deposit 2", and the --replace=2 that is advised then erases y. With `control` each run has its own file."""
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
        runs = [own] if "control" in sys.argv else RUNS
        (file := mesh.folder / "merged.mgf").write_text("".join(entry(run, scan, it) for run in runs for scan, it in enumerate(RUNS[run], 101)))
        rows = [f"plate1/{own}\t{own}.{scan}.{scan}.2\t{peptide_number(it)}\n" for scan, it in enumerate(RUNS[own], 101)]
        (table := mesh.folder / f"{own}.tsv").write_text("run\ttitle\tpeptide\n" + "".join(rows[without:]))
        return command(mesh, "deposit", file, "--identifications", table, "--prefiltered", *flags)

    need("both are saved, and x withdrawn", send("x", 2, "--run", "x") and send("y", 0, "--run", "y") and command(mesh, "withdraw", 1, "--yes"))
    send("x", 0, "--run", "x", "--replace=1") or send("x", 0, "--run", "x", "--replace=2")
    print(live := [row["spectra"] for row in listed(mesh) if not row["withdrawn"]])
sys.exit(live != [45, 40])
