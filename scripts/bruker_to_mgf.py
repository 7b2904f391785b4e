#!/usr/bin/env python3
"""Converts a Bruker timsTOF ddaPASEF folder to MGF, for `spectramesh lab watch --convert`.

    pip install timsrust_pyo3
    scripts/bruker_to_mgf.py RUN.d OUTPUT_FOLDER

A spectrum's scan is the `Id` of its row in the folder's table `Precursors`. The masses come from
timsrust's own calibration, and not from Bruker's library. Nothing uses the network.
"""
import importlib
import sqlite3
import sys
from contextlib import closing
from pathlib import Path

DDA_PASEF, DIA_PASEF = 8, 9


def main(run: Path, output: Path) -> str | None:
    """Returns why it has written nothing."""
    if not (database := run.resolve() / "analysis.tdf").is_file():
        return f"{run} is no timsTOF folder"
    with closing(sqlite3.connect(f"{database.as_uri()}?immutable=1", uri=True)) as tables:
        kinds = {kind for (kind,) in tables.execute("SELECT DISTINCT MsMsType FROM Frames")}
    if DIA_PASEF in kinds:
        return f"{run} is a DIA run, whose precursors are not peptides'"
    if DDA_PASEF not in kinds:
        return f"{run} has no ddaPASEF frames"
    with (output / f"{run.stem}.mgf").open("w") as mgf:
        for spectrum in importlib.import_module("timsrust_pyo3").read_all_spectra(str(run)):
            precursor = spectrum.precursor
            # The instrument found no monoisotopic peak for some.
            if mz := precursor.mz or spectrum.isolation_mz:
                mgf.write(f"BEGIN IONS\nTITLE=scan={precursor.index}\nSCANS={precursor.index}\nRTINSECONDS={precursor.rt}\nPEPMASS={mz}\n")
                mgf.write(f"CHARGE={precursor.charge}+\n" if precursor.charge else "")
                mgf.writelines(f"{peak:.5f} {height:g}\n" for peak, height in zip(spectrum.mz_values, spectrum.intensities))
                mgf.write("END IONS\n")
    return None


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1]), Path(sys.argv[2])) if len(sys.argv) == 3 else __doc__)
