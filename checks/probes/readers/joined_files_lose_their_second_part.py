"""FILE-2, FILE-8: files that were joined with `cat` are read whole, or refused.

Two mzIdentML files number their evidence alike. A target of the second is taken for a decoy, since the first has a decoy under its id. Of two joined blibs,
only the first is saved. Neither gives a warning. With `control`, the second file is given alone."""
import json
import sqlite3
import struct
import sys

from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number, spectrum_of

CONTROL = "control" in sys.argv


def mzid(run, numbers, decoy):
    peptides = "".join(f'<Peptide id="p{nth}"><PeptideSequence>{peptide_number(number)}</PeptideSequence></Peptide>\n'
                       f'<PeptideEvidence id="e{nth}" peptide_ref="p{nth}" isDecoy="{int(nth == decoy)}"/>\n' for nth, number in enumerate(numbers))
    results = "".join(f'<SpectrumIdentificationResult spectraData_ref="s" spectrumID="scan={number}">\n'
                      f'<SpectrumIdentificationItem rank="1" chargeState="2" peptide_ref="p{nth}"><PeptideEvidenceRef peptideEvidence_ref="e{nth}"/>\n'
                      "</SpectrumIdentificationItem></SpectrumIdentificationResult>\n" for nth, number in enumerate(numbers))
    return f'<?xml version="1.0"?>\n<MzIdentML version="1.1.0">\n{peptides}<SpectraData id="s" location="{run}.mgf"/>\n{results}</MzIdentML>\n'


def blib(number):
    spectrum, database = spectrum_of(peptide := peptide_number(number)), sqlite3.connect(":memory:")
    database.executescript("""CREATE TABLE RefSpectraPeaks (RefSpectraID INTEGER, peakMZ, peakIntensity);
        CREATE TABLE RefSpectra (id INTEGER PRIMARY KEY, peptideSeq, peptideModSeq, precursorMZ, precursorCharge, numPeaks)""")
    database.execute("INSERT INTO RefSpectra VALUES (1, ?, ?, ?, 2, 20)", (peptide, peptide, spectrum["precursor_mz"]))
    database.execute("INSERT INTO RefSpectraPeaks VALUES (1, ?, ?)", (struct.pack("<20d", *spectrum["mz"]), struct.pack("<20f", *spectrum["intensity"])))
    database.commit()
    return database.serialize()


with staged("--labs", 1) as mesh:
    def is_short(wanted, *arguments):
        done = mesh.run("deposit", *arguments, "--lab", "lab-0000", "--json")
        print(*done.stdout.splitlines()[:-1], done.stderr, sep="\n")
        return done.returncode == 0 and json.loads(done.stdout.splitlines()[-1])["spectra"] < wanted

    (run := mesh.folder / "b.mgf").write_text("".join(mgf(peptide_number(number), SCANS=number) for number in (3, 4)))
    (matches := mesh.folder / "all.mzid").write_text(("" if CONTROL else mzid("a", [1, 2], decoy=0)) + mzid("b", [3, 4], decoy=None))
    (library := mesh.folder / "all.blib").write_bytes((b"" if CONTROL else blib(5)) + blib(6))
    short = [is_short(2, run, "--identifications", matches, "--prefiltered"), is_short(1 if CONTROL else 2, library)]
sys.exit(any(short))
