"""A merged MGF has scan 17 of two runs. The table names the second by its exact title, and the first is deposited in its place."""
import sys, tempfile
from pathlib import Path

from checks.harness.scene import staged
from checks.harness.verdict import until

def spectrum(title, precursor, peaks):
    return f"BEGIN IONS\nTITLE={title}\nPEPMASS={precursor}\nCHARGE=2+\n" + "".join(f"{mz} 10\n" for mz in peaks) + "END IONS\n"


with staged("--labs", 1) as mesh, tempfile.TemporaryDirectory() as scratch:
    wrong, right = (583.71, [201.1, 333.3, 444.4]), (582.319, [213.160, 365.218, 595.309, 708.393, 951.478])
    run, table = Path(scratch, "merged.mgf"), Path(scratch, "merged.mzid")
    run.write_text(spectrum("runA.17.17.2", *wrong) + spectrum("runB.17.17.2", *right))
    table.write_text("""<?xml version="1.0"?><MzIdentML version="1.1.0"><SequenceCollection>
<Peptide id="p"><PeptideSequence>LVNELTEFAK</PeptideSequence></Peptide></SequenceCollection><DataCollection><Inputs>
<SpectraData id="s" location="merged.mgf"/></Inputs><AnalysisData><SpectrumIdentificationList id="l">
<SpectrumIdentificationResult id="r" spectrumID="index=1" spectraData_ref="s">
<SpectrumIdentificationItem id="i" rank="1" chargeState="2" peptide_ref="p" experimentalMassToCharge="582.319" passThreshold="true">
<cvParam accession="MS:1002054" name="MS-GF:QValue" value="0.0"/></SpectrumIdentificationItem>
<cvParam accession="MS:1000796" name="spectrum title" value="runB.17.17.2"/></SpectrumIdentificationResult>
</SpectrumIdentificationList></AnalysisData></DataCollection></MzIdentML>""")
    done = mesh.run("deposit", run, "--identifications", table, "--lab", "lab-0000")
    print("deposit: exit", done.returncode, done.stdout, done.stderr)
    until("the deposit is searched", lambda: mesh.ask("AEFVEVTK")[1]["covered"] == {"lab-0000": 1})
    queries = [{"precursor_mz": mz, "charge": 2, "mz": peaks, "intensity": [10] * len(peaks)} for mz, peaks in (wrong, right)]
    of_wrong, of_right = [result["hits"] for result in mesh.search(queries)[1]["results"]]
    print("runA's spectrum, which nobody identified:", of_wrong, "\nrunB's, which is LVNELTEFAK:", of_right)
sys.exit(bool(of_wrong or not of_right))
