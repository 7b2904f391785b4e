"""CLI-3; formats.md: "If only a table's titles name its runs, and the file's titles or its name have one of them, the matches of runs that the file lacks are problems."
Another run's peptide must not be saved if the runs' names have a blank, are in USIs, or differ only in their folders."""
import sys, tempfile
from pathlib import Path

from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number
from checks.harness.users import hits_of
from checks.harness.verdict import need, within
from checks.probes.kits.watch_story import mzml

MSCONVERT = 'RUN.{0}.{0}.2 File:"RUN.raw", NativeID:"controllerType=0 controllerNumber=1 scan={0}"'
SCENES = dict(control=(MSCONVERT, "HeLa_1", "HeLa_2", "mgf"), blank=(MSCONVERT, "HeLa 1", "HeLa 2", "mgf"),
              usi=("mzspec:PXD000001:RUN:scan:{0}", "runA", "runB", "mgf"), folders=("RUN.{0}.{0}.2", "p1/run", "p2/run", "mzML"))
wrong = {}
with staged("--labs", 1) as mesh, tempfile.TemporaryDirectory() as scratch:
    for number, (name, (form, own, other, ending)) in enumerate(SCENES.items()):
        peptides, run, table = [peptide_number(2 * number + it) for it in range(2)], Path(scratch, f"{own}.{ending}"), Path(scratch, "psms.tsv")
        title, foreign = lambda run, scan: form.replace("RUN", run).format(scan), peptides[1][-2::-1] + "K"
        run.parent.mkdir(exist_ok=True)
        run.write_text(mzml(peptides) if ending == "mzML" else "".join(mgf(it, TITLE=title(own, scan)) for scan, it in enumerate(peptides, 1)))
        table.write_text(f"title\tpeptide\tq-value\n{title(own, 1)}\t{peptides[0]}\t0\n{title(other, 2)}\t{foreign}\t0\n")
        done = mesh.run("deposit", run, "--identifications", table, "--lab", "lab-0000")
        wrong[name] = done.returncode == 0 and bool(within(12, lambda: hits_of(mesh, foreign)))
        print(name, "the other run's peptide is searchable:", wrong[name], flush=True)
need("control: plain names are told apart", not wrong["control"])
sys.exit(any(wrong.values()))
