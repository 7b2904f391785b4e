//! Small, sound files of mzXML, pepXML, mzIdentML and blib. `fuzz/` starts from them too.

/// A survey scan around scans 7 and 8, and an MS3 scan inside the second.
pub const MZXML: &str = r#"<?xml version="1.0" encoding="ISO-8859-1"?>
<mzXML><msRun><msInstrument msInstrumentID="1"><msMassAnalyzer value="orbitrap"/></msInstrument>
<scan num="6" msLevel="1" peaksCount="1"><peaks precision="32">QxYAAEGkAAA=</peaks>
<scan num="7" msLevel="2" peaksCount="2" centroided="0" retentionTime="PT1M1.5S" msInstrumentID="1">
<precursorMz precursorCharge="2" windowWideness="1.6">310.65</precursorMz>
<peaks precision="32" byteOrder="network" pairOrder="m/z-int">QxYAAEGkAABDdEAAQqAAAA==</peaks></scan>
<scan num="8" msLevel="2" peaksCount="1" filterLine="ITMS + c NSI"><precursorMz> 400.2 </precursorMz>
<peaks precision="64" compressionType="zlib" contentType="m/z-int">eJxzSH187qZYu7ZDvwMDCAAAOisFBw==</peaks>
<scan num="9" msLevel="3" peaksCount="0"><precursorMz>150</precursorMz><peaks/></scan>
</scan></scan></msRun></mzXML>"#;

/// As PeptideProphet leaves it. The second hit leaves its fixed modification to the declaration.
pub const PEPXML: &str = r#"<?xml version="1.0"?>
<msms_pipeline_analysis><msms_run_summary base_name="C:\data\run"><search_summary>
<aminoacid_modification aminoacid="C" massdiff="57.0215" mass="160.0307" variable="N"/>
<parameter name="decoy_prefix" value="fake_"/></search_summary>
<spectrum_query spectrum="run.00007.00007.2" start_scan="7" precursor_neutral_mass="619.2854" assumed_charge="2">
<search_result><search_hit hit_rank="1" peptide="PEMK" protein="fake_P1">
<alternative_protein protein="P2"/>
<modification_info mod_nterm_mass="43.0184"><mod_aminoacid_mass position="3" mass="147.04"/></modification_info>
<search_score name="expect" value="1E-9"/>
<analysis_result><peptideprophet_result probability="0.999"/></analysis_result></search_hit>
<search_hit hit_rank="2" peptide="AAK" protein="P3"/></search_result></spectrum_query>
<spectrum_query spectrum="run.00008.00008.3" start_scan="8" precursor_neutral_mass="1197.578" assumed_charge="3">
<search_result><search_hit hit_rank="1" peptide="ACDEK" protein="P4" calc_neutral_pep_mass="621.2428">
<analysis_result><peptideprophet_result probability="0.9"/></analysis_result></search_hit>
</search_result></spectrum_query></msms_run_summary></msms_pipeline_analysis>"#;

pub const MZIDENTML: &str = r#"<?xml version="1.0"?>
<MzIdentML><SequenceCollection><DBSequence id="D1" accession="P1"/><DBSequence id="D2" accession="XXX_P1"/>
<Peptide id="A"><PeptideSequence>PEMK</PeptideSequence>
<Modification location="0" monoisotopicMassDelta="42.010565"><cvParam accession="MS:1001460" name="unknown modification"/></Modification>
<Modification location="3"><cvParam accession="UNIMOD:35"/><cvParam accession="MS:1001524" value="63.998"/></Modification></Peptide>
<Peptide id="B"><PeptideSequence>AGDEK</PeptideSequence>
<SubstitutionModification originalResidue="G" replacementResidue="V" location="2"/></Peptide>
<PeptideEvidence id="E1" dBSequence_ref="D1" isDecoy="false"/><PeptideEvidence id="E2" dBSequence_ref="D2"/>
</SequenceCollection><DataCollection><Inputs><SpectraData id="S" location="file:///data/run.mgf"/></Inputs>
<SpectrumIdentificationResult spectrumID="index=0" spectraData_ref="S">
<SpectrumIdentificationItem rank="1" peptide_ref="A" chargeState="2" experimentalMassToCharge="310.65" passThreshold="true">
<PeptideEvidenceRef peptideEvidence_ref="E1"/><PeptideEvidenceRef peptideEvidence_ref="E2"/>
<cvParam name="MS-GF:QValue" value="0.001"/><cvParam name="MS-GF:PepQValue" value="0.5"/></SpectrumIdentificationItem>
<SpectrumIdentificationItem rank="2" peptide_ref="B" chargeState="2" passThreshold="true">
<cvParam name="MS-GF:QValue" value="0.001"/></SpectrumIdentificationItem></SpectrumIdentificationResult>
<SpectrumIdentificationResult spectrumID="query=1" spectraData_ref="S">
<SpectrumIdentificationItem rank="1" peptide_ref="B" chargeState="3" experimentalMassToCharge="400.2" passThreshold="1">
<PeptideEvidenceRef peptideEvidence_ref='E1'/><cvParam name="PSM-level q-value" value="0.002"/></SpectrumIdentificationItem>
<cvParam accession="MS:1000796" value="run.8.8.3.dta"/></SpectrumIdentificationResult>
</DataCollection></MzIdentML>"#;

/// The first entry has its peaks compressed.
const BLIB_SQL: &str = "
PRAGMA page_size = 512;
CREATE TABLE RefSpectra (id INTEGER PRIMARY KEY, peptideSeq, peptideModSeq, precursorMZ, precursorCharge, numPeaks);
CREATE TABLE RefSpectraPeaks (RefSpectraID INTEGER, peakMZ BLOB, peakIntensity BLOB);
CREATE TABLE Modifications (id INTEGER PRIMARY KEY, RefSpectraID INTEGER, position INTEGER, mass REAL);
INSERT INTO RefSpectra VALUES (3, 'MEYK', 'M[+58.0]EY[+80.0]K', 354.61, 2, 2), (9, 'ACK', 'AC[+57.0]K', 378.18, 1, 1);
INSERT INTO RefSpectraPeaks VALUES (9, x'ec51b81e85636240', x'0000a441'), (3, x'789c7b13b843ae3539c9c196ebfae282d63c07003e880702', x'789c636058e2c8c0b0c0090006a701c8');
INSERT INTO Modifications VALUES (1, 3, 1, 58.00548), (2, 3, 3, 79.956815);";

/// A library, with `change` made to it.
pub fn blib(change: &str) -> Vec<u8> {
    let file = tempfile::NamedTempFile::new().unwrap();
    let database = rusqlite::Connection::open(&file).unwrap();
    database.execute_batch(&format!("PRAGMA synchronous = OFF; {BLIB_SQL} {change}")).unwrap();
    std::fs::read(file).unwrap()
}
