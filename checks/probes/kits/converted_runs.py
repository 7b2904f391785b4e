"""Runs with identifications, which 0.2.0 converts to other bytes than this release does."""
import subprocess

from checks.harness.launcher import run
from checks.harness.spectra import mgf, peptide_number, spectrum_of


def deposit(mesh, binary, nth, name, *flags):
    (file := mesh.folder / f"day{nth}" / name).parent.mkdir(exist_ok=True)
    rows = list(enumerate(map(peptide_number, range(100 * nth, 100 * nth + 20 + 30 * nth)), 1))
    file.write_text("".join(mgf(it, SCANS=scan, PEPMASS=spectrum_of(it)["precursor_mz"] + 0.002) for scan, it in rows))
    file.with_suffix(".tsv").write_text("scan\tpeptide\n" + "".join(f"{scan}\t{it}\n" for scan, it in rows))
    return run("deposit", file, "--identifications", file.with_suffix(".tsv"), "--prefiltered", *flags,
               "--mesh", mesh.folder, "--lab", "lab-0000", binary=binary, stdin=subprocess.DEVNULL)
