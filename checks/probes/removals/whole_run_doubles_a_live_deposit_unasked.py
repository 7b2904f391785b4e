"""copies.md: `deposit` is asked about a file that "has a scan of live deposit N", and saves it only with `--replace=N` or `--beside N`. CHANGELOG:
"`deposit` and `lab watch` ask before they save a scan that the lab has."

One merged file has two runs, each deposited with its own matches, so that the deposits share no scan. The curator makes the first a whole run, with the
command of unidentified.md. No scan may then be in two live deposits, unless the lab has asked. With `control` the second deposit is of another file,
and the command must go through."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number
from checks.harness.users import await_count, listed
from checks.harness.verdict import need
from checks.probes.kits.unidentified_runs import curate, seen

CONTROL = "control" in sys.argv
with staged("--labs", 1) as mesh:
    home, runs = mesh.folder, {"runA": range(1, 41), "runB": range(101, 141)}
    text = lambda run: "".join(mgf(peptide_number(scan), TITLE=f"{run}.{scan}.{scan}.2") for scan in runs[run])
    (home / "merged.mgf").write_text(text("runA") + text("runB") * (not CONTROL)), (home / "runB.mgf").write_text(text("runB"))
    for run, scans in runs.items():
        (home / f"{run}.tsv").write_text(
            "title\tpeptide\tcharge\tq\n" + "".join(f"{run}.{scan}.{scan}.2\t{peptide_number(scan)}\t2\t0\n" for scan in scans[:10])
        )
    deposit = lambda run, *flags: curate(
        mesh, "deposit", home / ("runB.mgf" if CONTROL and run == "runB" else "merged.mgf"), "--identifications", home / f"{run}.tsv", *flags
    )
    need("both runs' matches are saved", deposit("runA").returncode == 0 and deposit("runB").returncode == 0)
    done = deposit("runA", "--keep-unidentified", "--replace")
    if not CONTROL:
        deposit("runB", "--keep-unidentified", "--replace")
    await_count(mesh, "lab-0000", len(listed(mesh)))
    print("live deposits:", [(row["deposit"], row["spectra"]) for row in listed(mesh) if not row["retired"]])
    counts = [sum(row[3] for row in rows) for rows in seen(mesh, 1, 30, 101, 130)]
    print("how often the lab has seen four scans that it measured once:", counts)
sys.exit(max(counts) > 1 or counts[0] != 1 or counts[2] != 1 or (done.returncode != 0 if CONTROL else done.returncode != 0 and "--beside" not in done.stderr))
