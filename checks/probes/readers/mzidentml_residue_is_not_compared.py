"""FILE-6: "A doubtful site is faulty". X34 again, in mzIdentML: `<Modification location="3" residues="S">` names a residue, which is never compared.
A file that counts from 0 gets the modification saved on the residue before the one that it names. With `control`, it counts from 1."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import PROTON, RESIDUES, WATER, peak_lines
from checks.harness.users import await_count
from checks.harness.verdict import need

CONTROL = "control" in sys.argv
PEPTIDE, PLACE, SHIFT = "LVTSELGEFAK", 3, 79.966331
MASSES = [RESIDUES[it] + SHIFT * (place == PLACE) for place, it in enumerate(PEPTIDE)]
IONS = sorted(round(it + PROTON, 4) for cut in range(1, len(MASSES)) for it in (sum(MASSES[:cut]), sum(MASSES[cut:]) + WATER))
MZ = round((sum(MASSES) + WATER) / 2 + PROTON, 5)
QUERY = {"precursor_mz": MZ, "charge": 2, "mz": IONS, "intensity": [100] * len(IONS)}
MZID = f"""<MzIdentML><SequenceCollection><Peptide id="p"><PeptideSequence>{PEPTIDE}</PeptideSequence>
<Modification location="{PLACE + CONTROL}" residues="S" monoisotopicMassDelta="{SHIFT}">
<cvParam accession="UNIMOD:21" name="Phospho" cvRef="UNIMOD"/></Modification>
</Peptide></SequenceCollection><DataCollection><Inputs><SpectraData id="d" location="run.mgf"/></Inputs><AnalysisData><SpectrumIdentificationList id="l">
<SpectrumIdentificationResult id="r" spectrumID="index=0" spectraData_ref="d">
<SpectrumIdentificationItem id="i" rank="1" chargeState="2" peptide_ref="p" experimentalMassToCharge="{MZ}" calculatedMassToCharge="{MZ}" passThreshold="true">
<cvParam accession="MS:1002354" name="PSM-level q-value" value="0"/></SpectrumIdentificationItem></SpectrumIdentificationResult>
</SpectrumIdentificationList></AnalysisData></DataCollection></MzIdentML>
"""
with staged("--labs", 1) as mesh:
    (run := mesh.folder / "run.mgf").write_text(f"BEGIN IONS\nSCANS=1\nPEPMASS={MZ}\nCHARGE=2+\n{peak_lines(QUERY)}END IONS\n")
    (table := mesh.folder / "run.mzid").write_text(MZID)
    done = mesh.run("deposit", run, "--identifications", table, "--lab", "lab-0000")
    print(done.stderr)
    need("the control is saved", done.returncode == 0 or not CONTROL)
    await_count(mesh, "lab-0000", int(done.returncode == 0))
    print("saved as", found := [hit["peptide"] for hit in mesh.search([QUERY], deadline_ms=5000)[1]["results"][0]["hits"]])
sys.exit(any(it != "LVTS[Phospho]ELGEFAK" for it in found))
