""""To let researchers cite the scans of a public data set, deposit its runs with `--dataset PXD000001 --publish-usi`."

Waters and Bruker count their scans anew in each function or frame, so the USI specification requires the index type `nativeId` for them, as for SCIEX.
Each hit must carry that USI, or none. With `control` the run has Thermo's ids, for which `scan` is right."""
import sys
import tempfile
from pathlib import Path

from checks.harness.scene import staged
from checks.harness.spectra import peptide_number
from checks.harness.users import hits_of
from checks.harness.verdict import need, unstaged, until
from checks.probes.kits.mzml_kit import mzml

PAIRS = [(2 + place % 3, 17 + place // 3) for place in range(6)]
RUNS = {"thermo": (1000768, {f"controllerType=0 controllerNumber=1 scan={scan}": f"scan:{scan}" for scan in range(17, 23)})} if "control" in sys.argv else {
    "waters": (1000769, {f"function={one} process=0 scan={other}": f"nativeId:{one},0,{other}" for one, other in PAIRS}),
    "bruker": (1002818, {f"frame={one} scan={other}": f"nativeId:{one},{other}" for one, other in PAIRS}),
    "sciex": (1000770, {f"sample=1 period=1 cycle={other} experiment={one}": f"nativeId:1,1,{other},{one}" for one, other in PAIRS})}

sys.excepthook = lambda *error: unstaged(repr(error[1]))
wrong = 0
with staged("--labs", 1) as mesh, tempfile.TemporaryDirectory() as scratch:
    for nth, (name, (id_format, wanted)) in enumerate(RUNS.items()):
        peptides = {native: peptide_number(100 * nth + place) for place, native in enumerate(wanted)}
        (run := Path(scratch, f"{name}.mzML")).write_text(mzml(peptides, id_format))
        (table := run.with_suffix(".tsv")).write_text(
            "title\tpeptide\tq_value\n" + "".join(f"{native}\t{peptide}\t0.001\n" for native, peptide in peptides.items())
        )
        done = mesh.run("deposit", run, "--identifications", table, "--dataset", "PXD000001", "--publish-usi", "--lab", "lab-0000")
        need(done.stderr, done.returncode == 0)
        print((done.stdout + done.stderr).strip())
        for native, peptide in peptides.items():
            usi = until("the hit", lambda peptide=peptide: hits_of(mesh, peptide))[0].get("usi")
            wrong += usi is not None and not usi.endswith(":" + wanted[native])
            print(f"  {native} has {usi}")
print(wrong, "USIs are wrong")
sys.exit(bool(wrong))
