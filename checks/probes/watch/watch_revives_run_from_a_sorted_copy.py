"""REM-10; searching.md: "A run is deposited once, whichever of its files are moved, renamed or gzipped later".
A converter picks the peaks anew, calibrates the precursors by 3 ppm, sorts by them, and writes no scans. Its copy lies beside the run, and is then renamed."""
import sys, tempfile

from checks.harness.scene import staged
from checks.harness.spectra import mgf, spectrum_of
from checks.harness.verdict import need
from checks.probes.kits.watch_story import WRITERS, play, with_other_heights

mz = lambda peptide: spectrum_of(peptide)["precursor_mz"]
WRITERS["MGF"] = lambda peptides: with_other_heights("".join(mgf(it, PEPMASS=round(mz(it) * 1.000003, 4)) for it in sorted(peptides, key=mz)))
WRITERS["TSV"] = lambda peptides: "title\tpeptide\tq-value\n" + "".join(f"index={place}\t{it}\t0\n" for place, it in enumerate(sorted(peptides, key=mz)))
with staged("--labs", 3) as mesh, tempfile.TemporaryDirectory() as scratch:
    found = play(mesh, scratch, dict(
        revived="A x.mzML x.tsv;withdraw,rm x.tsv,mv x.mzML y.mzML;A y.MGF;mv y.MGF z.MGF,A z.TSV",
        twice="A x.mzML x.tsv;A x.MGF;mv x.MGF z.MGF,A z.TSV",
        control="A x.mzML x.tsv;withdraw,rm x.tsv,mv x.mzML y.mzML;A y.mgf;mv y.mgf z.mgf,A z.tsv",
    ))
need("control: a plain copy is known", not found["control"]["A"])
sys.exit(bool(found["revived"]["A"]) or found["twice"]["deposits"] > 1)
