"""formats.md: "A match finds its spectrum by exact title or id, else by scan number". All rows are the file's own, and must be deposited:
a merged file is named after one of its runs, or one run is written both as a USI and as a path."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number
from checks.harness.verdict import need

A, B = "a.{0}.{0}.2", "b.{0}.{0}.2"
SCENES = dict(control=([A, B], [A, B]), merged=([A, B], ["a.raw scan={0}", "b.raw scan={0}"]),
              usi_and_path=([A, A], ["mzspec:PXD000001:a:scan:{0}", r'File:"D:\data\a.raw", NativeID:"scan={0}"']))
with staged("--labs", 1) as mesh:
    run, table, status = mesh.folder / "a.mgf", mesh.folder / "psms.tsv", {}
    for number, (name, (in_file, in_table)) in enumerate(SCENES.items()):
        rows = [(scan, peptide_number(20 * number + scan)) for scan in range(1, 21)]
        run.write_text("".join(mgf(it, TITLE=in_file[scan % 2].format(scan), SCANS=scan) for scan, it in rows))
        table.write_text("title\tpeptide\tq-value\n" + "".join(f"{in_table[scan % 2].format(scan)}\t{it}\t0\n" for scan, it in rows))
        done = mesh.run("deposit", run, "--identifications", table, "--lab", "lab-0000")
        status[name] = done.returncode
        print(name, done.returncode, done.stderr[:200])
need("control: the file's own titles are found", status["control"] == 0)
sys.exit(any(status.values()))
