"""FILE-5: "Decoys are never deposited, and are counted." formats.md: an entry is one if it has "mzSpecLib's decoy origin [...] or only proteins that begin
with `DECOY_`, `rev_`". Each file has a target and a decoy, and both are saved: a blib that names proteins in BiblioSpec's own tables, an mzSpecLib with
the mark that HUPO-PSI's converter writes for a dlib's decoy, and one whose decoy origin is followed by `predicted spectrum`. With `control`, it is an
mzSpecLib with the decoy origin alone."""
import sqlite3
import struct
import sys

from checks.harness.scene import staged
from checks.harness.spectra import peak_lines, peptide_number, spectrum_of
from checks.harness.users import listed

ORIGIN = "MS:1003072|spectrum origin type="


def blib(path):
    with sqlite3.connect(path) as library:
        library.executescript("""CREATE TABLE RefSpectra (id INTEGER PRIMARY KEY, peptideSeq, peptideModSeq, precursorMZ, precursorCharge, numPeaks);
            CREATE TABLE RefSpectraPeaks (RefSpectraID INTEGER, peakMZ, peakIntensity); CREATE TABLE Proteins (id INTEGER PRIMARY KEY, accession);
            CREATE TABLE RefSpectraProteins (RefSpectraId INTEGER, ProteinId INTEGER)""")
        for row, protein in (1, "sp|P02769|ALBU_BOVIN"), (2, "rev_sp|P02769|ALBU_BOVIN"):
            it = spectrum_of(peptide := peptide_number(row))
            count = len(it["mz"])
            library.execute("INSERT INTO RefSpectra VALUES (?, ?, ?, ?, 2, ?)", (row, peptide, peptide, it["precursor_mz"], count))
            library.execute("INSERT INTO RefSpectraPeaks VALUES (?, ?, ?)",
                            (row, struct.pack(f"<{count}d", *it["mz"]), struct.pack(f"<{count}f", *it["intensity"])))
            library.execute("INSERT INTO Proteins VALUES (?, ?)", (row, protein))
            library.execute("INSERT INTO RefSpectraProteins VALUES (?, ?)", (row, row))


def mzspeclib(mark):
    def entry(row, mark):
        it = spectrum_of(peptide := peptide_number(row))
        return (f"<Spectrum={row}>\nMS:1000744|selected ion m/z={it['precursor_mz']}\nMS:1000041|charge state=2\n{mark}"
                f"MS:1003059|number of peaks={len(it['mz'])}\n"
                f"<Analyte=1>\nMS:1003270|proforma peptidoform ion notation={peptide}/2\n<Peaks>\n{peak_lines(it)}\n")
    return lambda path: path.write_text("<mzSpecLib>\n" + entry(1, "") + entry(2, mark + "\n"))


FILES = {"proteins.blib": blib, "converted.mzlib.txt": mzspeclib("MS:1003192|decoy spectrum=MS:1003195|unnatural peptidoform decoy spectrum"),
         "predicted.mzlib.txt": mzspeclib(f"{ORIGIN}MS:1003192|decoy spectrum\n{ORIGIN}MS:1003074|predicted spectrum")}
with staged("--labs", 1) as mesh:
    for name, write in ({"plain.mzlib.txt": mzspeclib(f"{ORIGIN}MS:1003192|decoy spectrum")} if "control" in sys.argv else FILES).items():
        write(mesh.folder / name)
        done = mesh.run("deposit", mesh.folder / name, "--lab", "lab-0000")
        print(done.stdout, done.stderr)
    saved = [row["spectra"] for row in listed(mesh)]
sys.exit(2 if not saved else max(saved) > 1)
