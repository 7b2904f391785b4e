//! A small, sound file of each format, with two entries.

use std::io::Write;

use base64::Engine;
use flate2::Compression;
use flate2::write::{GzEncoder, ZlibEncoder};

pub const MGF: &str = "\
COM=two entries
BEGIN IONS
TITLE=first
PEPMASS=310.65 1200
CHARGE=2+
SEQ=PEMPK
USER03=3-MOD:00425
147.11 20.5
244.17 80
END IONS

BEGIN IONS
TITLE=mzspec:PXD000001:run:scan:8
PEPMASS=400.2
CHARGE=3+
SEQ=[+42.011]-AC[Carbamidomethyl]DEK
175.119 1e3
END IONS
";

pub const MSP: &str = "\
Name: PEMCK/2_2(2,M,Oxidation)(3,C,CAM)_46eV
MW: 681.28
Comment: Mods=2(2,M,Oxidation)(3,C,CAM) Protein=\"sp|P1|a b\" Parent=340.64
Num peaks: 2
147.11\t20.5\t\"y1/0.1ppm\"
244.17\t80\t\"?\"

Name: n[43]AAT[181]K/1
PrecursorMZ: 512.21
Comment: Mods=2/-1,A,Acetyl/2,T,Phospho
NumPeaks: 2
147.11\t100\ty1/0.0
328.13\t1234\ty2/0.0
";

pub const MZSPECLIB: &str = "\
<mzSpecLib>
MS:1003186|library format version=1.0
<AttributeSet Spectrum=all>
MS:1003072|spectrum origin type=MS:1003073|observed spectrum
<AttributeSet Spectrum=DECOY>
MS:1003072|spectrum origin type=MS:1003195|shuffle-and-reposition decoy spectrum
<Spectrum=1>
MS:1003061|library spectrum name=PEMK/2
MS:1000744|selected ion m/z=260.7
MS:1003208|experimental precursor monoisotopic m/z=260.62
MS:1003063|universal spectrum identifier=mzspec:PXD000001:run:scan:8
MS:1003059|number of peaks=2
<Analyte=1>
MS:1003270|proforma peptidoform ion notation=PEM[UNIMOD:35]K/2
MS:1003053|theoretical monoisotopic m/z=260.625
<Interpretation=1>
MS:1002357|PSM-level probability=0.998
<Peaks>
147.11\t20.5\ty1/0.0
294.15\t80\ty2/0.0

<Spectrum=2>
MS:1003059|number of peaks=2
<Analyte=1>
MS:1003169|proforma peptidoform sequence=PEPK
MS:1000041|charge state=3
MS:1003053|theoretical monoisotopic m/z=157.42
<Peaks>
147.11\t100\ty1/0.0
244.17\t1234\ty2/0.0
";

pub const TSV: &str = "\
title\tpeptide\tcharge\tq-value\tproteins
first\tK.PEM[15.9949]PK.A\t2\t0.001\tsp|P1
run.8.8.3\tACDEK/3\t\t0.002\trev_P2
";

pub const MZTAB: &str = "\
MTD\tmzTab-version\t1.0.0
MTD\tms_run[1]-location\tfile:///data/run.mgf
MTD\tms_run[2]-location\tfile:///data/other.mgf
MTD\tpsm_search_engine_score[1]\t[MS, MS:1002252, Comet:xcorr, ]
MTD\tpsm_search_engine_score[2]\t[MS, MS:1002354, PSM-level q-value, ]

PSH\tsequence\taccession\tsearch_engine_score[1]\tsearch_engine_score[2]\tmodifications\tcharge\texp_mass_to_charge\tspectra_ref
PSM\tPEMPK\tP1\t3.1\t0.004\t0-UNIMOD:1,3[MS,MS:1001876,probability,0.9]-UNIMOD:35\t2\t310.65\tms_run[1]:index=0
PSM\tPEMPK\tP2\t3.1\t0.004\t0-UNIMOD:1,3-CHEMMOD:+15.9949\t2\t310.65\tms_run[1]:index=0
PSM\tACDEK\tP3\t0.001\t0.3\tnull\t3\t400.2\tms_run[1]:index=1
PSM\tELSEK\tP3\t3.1\t0.001\tnull\t3\t400.2\tms_run[2]:index=1
";

pub fn parameter(accession: &str, value: &str) -> String {
    format!(r#"<cvParam cvRef="MS" accession="MS:{accession}" name="any" value="{value}"/>"#)
}

pub fn array(terms: &[&str], bytes: &[u8]) -> String {
    let terms: String = terms.iter().map(|term| parameter(term, "")).collect();
    let text = base64::engine::general_purpose::STANDARD.encode(bytes);
    format!("<binaryDataArray>{terms}<binary>{text}</binary></binaryDataArray>\n")
}

pub fn doubles(values: &[f64]) -> Vec<u8> {
    values.iter().flat_map(|value| value.to_le_bytes()).collect()
}

pub fn plain_arrays() -> String {
    array(&["1000514", "1000523"], &doubles(&[147.11, 244.17]))
        + &array(&["1000515", "1000523", "1000574"], &zlib(&doubles(&[20.5, 80.0])))
}

/// An MS2 spectrum, which says so only through its parameter group.
pub fn scan(number: u32, selected_ion: &str, arrays: &str) -> String {
    format!(
        r#"<spectrum id="scan={number}" defaultArrayLength="2"><referenceableParamGroupRef ref="ms2"/>
<precursorList><precursor><selectedIonList><selectedIon>{selected_ion}</selectedIon></selectedIonList></precursor></precursorList>
<binaryDataArrayList>{arrays}</binaryDataArrayList></spectrum>"#
    )
}

/// A survey scan, and then `scans`.
pub fn run_of(scans: &str) -> String {
    let (ms1, ms2) = (parameter("1000511", "1"), parameter("1000511", "2"));
    format!(
        r#"<?xml version="1.0" encoding="ISO-8859-1"?>
<mzML><referenceableParamGroup id="ms2">{ms2}</referenceableParamGroup>
<run><spectrumList><spectrum id="scan=1">{ms1}</spectrum>{scans}</spectrumList></run></mzML>"#
    )
}

pub fn mzml() -> String {
    let ion = parameter("1000744", "310.65") + &parameter("1000041", "2");
    let packed = array(&["1000514", "1002312"], &linear_numpress())
        + &array(&["1000515", "1002313"], &[0x75, 0x60, 0x18]);
    run_of(&(scan(7, &ion, &plain_arrays()) + &scan(8, &ion, &packed)))
}

/// 100, 200 and 299.5, at a scale of 10: the third is 5 below the line.
pub fn linear_numpress() -> Vec<u8> {
    [&10f64.to_be_bytes()[..], &1000u32.to_le_bytes(), &2000u32.to_le_bytes(), &[0xfb]].concat()
}

pub fn all() -> [String; 4] {
    [MGF.into(), MSP.into(), MZSPECLIB.into(), mzml()]
}

pub fn gzip(bytes: &[u8]) -> Vec<u8> {
    let mut encoder = GzEncoder::new(Vec::new(), Compression::default());
    encoder.write_all(bytes).unwrap();
    encoder.finish().unwrap()
}

pub fn zlib(bytes: &[u8]) -> Vec<u8> {
    let mut encoder = ZlibEncoder::new(Vec::new(), Compression::default());
    encoder.write_all(bytes).unwrap();
    encoder.finish().unwrap()
}
