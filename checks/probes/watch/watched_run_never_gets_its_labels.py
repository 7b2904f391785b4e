"""unidentified.md: "`lab watch --keep-unidentified` deposits each run as soon as it has settled. When the run's table comes, it replaces that deposit without
asking, unless it was withdrawn. Runs that were deposited without the flag are held, and `lab approve` replaces them with whole ones."

- `header_first`: the search engine writes its table's header at its start, and the rows after more than `--settle`.
- `gzipped`: the run is compressed in place before its table comes.
- `table_gone`: the run was deposited without the flag, and its table has since been written over, as Sage does.
A curator approves whatever is held. Each lab must end with one live deposit of the run, which has its labels. In the last case it may also keep the old one
alone. With `control` the table comes whole, the run is not compressed, and the table stays."""
import gzip
import sys

from checks.harness.launcher import run
from checks.harness.scene import staged
from checks.harness.users import held, listed
from checks.probes.kits.unidentified_runs import curate, write_run, write_table

CONTROL, KEEP, faults = "control" in sys.argv, "--keep-unidentified", []
with staged("--labs", 3) as mesh:
    for lab, case in enumerate(("header_first", "gzipped", "table_gone")):
        (folder := mesh.folder / case).mkdir()
        watch = lambda *flags, lab=lab: curate(mesh, "lab", "watch", folder, "--once", "--settle", 0, *flags, lab=lab)
        file = write_run(folder / "a.mgf", range(1, 41))
        if case == "table_gone":
            table = write_table(folder / "a.tsv", range(1, 11))
            watch()
            CONTROL or table.unlink()
        else:
            watch(KEEP)
            if case == "header_first" and not CONTROL:
                write_table(folder / "a.tsv", []), watch(KEEP)
            if case == "gzipped" and not CONTROL:
                (folder / "a.mgf.gz").write_bytes(gzip.compress(file.read_bytes())), file.unlink()
            write_table(folder / "a.tsv", range(1, 11))
        watch(KEEP)
        if was_held := held(folder):
            run("lab", "approve", folder, "--all", "--yes"), watch(KEEP)
        live = [(row["spectra"], row["unidentified"]) for row in listed(mesh, lab) if not row["retired"]]
        if live not in ([[(40, 30)]] + [[(10, 0)]] * (case == "table_gone" and not CONTROL)) or was_held and case != "table_gone":
            faults.append(f"{case}: held {was_held}; the live deposits' spectra and unidentified ones are {live}")
print("\n".join(faults) or "holds")
sys.exit(bool(faults))
