//! Naming a file or a folder that is not read, and saying how to convert it.

use std::path::Path;

pub(crate) const SQLITE_MAGIC: &[u8] = b"SQLite format 3\0";

const THERMO: &str = "it is a Thermo raw file. Convert it to mzML with ThermoRawFileParser, or \
    with msconvert --filter \"peakPicking vendor\"";
const SCIEX: &str = "it is a SCIEX raw file. Keep the .wiff and .wiff.scan files together, and \
    convert them to mzML with msconvert --filter \"peakPicking vendor\"";
const SHIMADZU: &str = "it is a Shimadzu raw file. Convert it to mzML with msconvert";
const TIMS_TOF: &str = "it is Bruker timsTOF raw data. Convert the whole .d folder to mzML with \
    msconvert --combineIonMobilitySpectra, or with tdf2mzml";
const BRUKER: &str = "it is Bruker raw data. Convert the whole .d folder to mzML with msconvert";
const AGILENT: &str = "it is Agilent raw data. Convert the whole .d folder to mzML with \
    msconvert --filter \"peakPicking vendor\"";
const WATERS: &str = "it is Waters raw data. Convert the whole .raw folder to mzML with msconvert";
const DISCOVERER: &str = "it holds Proteome Discoverer's results. Export them as mzIdentML and \
    the spectra as mzML, and deposit those with --identifications";
const SKYLINE: &str = "it is a Skyline document. Give the .blib library that belongs to it";
const SPREADSHEET: &str = "it is a spreadsheet. Save it as CSV, and \
    deposit its run with --identifications";
const PEAK_LISTS: &str = "it is a peak list of another kind. Convert it to MGF, for example with \
    OpenMS's FileConverter";
const MS2: &str = "it is an MS2 peak list. Convert it to mzML with msconvert";
pub(crate) const TABLE: &str = "it is a table. If it holds identifications, give it with its run: \
    spectramesh deposit RUN.mzML --identifications FILE";
pub(crate) const IDENTIFICATIONS: &str = "it holds identifications, but no spectra. Give it with its run: \
    spectramesh deposit RUN.mzML --identifications FILE";
const UNPACK: &str = "it is compressed, and only gzip can be read, so unpack it first";

/// For files whose first bytes do not tell, because many formats share their container.
const BY_ENDING: [(&[&str], &str); 15] = [
    (&[".wiff", ".wiff2", ".wiff.scan", ".timeseries.data"], SCIEX),
    (&[".lcd"], SHIMADZU),
    (&[".tdf", ".tdf_bin", ".tsf", ".tsf_bin"], TIMS_TOF),
    (&[".baf", ".yep"], BRUKER),
    (&[".msf", ".pdresult"], DISCOVERER),
    (&[".sky", ".skyd", ".sky.zip"], SKYLINE),
    (&[".xls", ".xlsx", ".ods"], SPREADSHEET),
    (&[".dta", ".pkl", ".apl"], PEAK_LISTS),
    (&[".ms2", ".cms2", ".bms2"], MS2),
    (&[".splib", ".spidx", ".pepidx"], "it is part of a SpectraST library. Give its .sptxt file"),
    (&[".speclib"], "it is a DIA-NN library. Save it as TSV, or convert it to blib with BlibBuild"),
    (&[".sqt"], "it holds identifications as SQT. Have the search engine write pepXML"),
    (&[".pqp", ".osw", ".traml"], "it is a list of transitions. Give the library it was made from"),
    (&[".fasta", ".fa"], "it is a FASTA file, which holds proteins and no spectra"),
    (&[".tar", ".tgz", ".zst", ".rar"], UNPACK),
];

const BY_XML_ROOT: [(&str, &str); 8] = [
    ("<msms_pipeline_analysis", IDENTIFICATIONS),
    ("<MzIdentML", IDENTIFICATIONS),
    ("<mzIdentML", IDENTIFICATIONS),
    ("<mzData", "it is mzData. Convert it to mzML with OpenMS's FileConverter"),
    ("<bioml", "it is X!Tandem's output. Convert it to pepXML with Tandem2XML"),
    ("<IdXML", "it is OpenMS's idXML. Convert it to mzIdentML with IDFileConverter"),
    ("<protein_summary", "it is protXML, which has no spectra. Use the pepXML it was made from"),
    ("<percolator_output", "it is Percolator's XML. Use the table that --results-psms writes"),
];

/// `head` is the file's first bytes. The name is asked only where they leave a doubt.
pub(crate) fn for_file(head: &[u8], name: &str) -> &'static str {
    known(head, name).unwrap_or_else(|| {
        let first_line = head.split(|&byte| byte == b'\n').next().unwrap_or_default();
        if first_line.starts_with(b"CometVersion") || first_line.starts_with(b"MTD\t") {
            IDENTIFICATIONS
        } else if first_line.iter().any(|byte| b"\t,;".contains(byte)) && !first_line.contains(&0) {
            TABLE
        } else {
            "if it holds spectra, convert it to mzML, for example with msconvert"
        }
    })
}

/// `None` for a file of no kind that we know.
pub(crate) fn known(head: &[u8], name: &str) -> Option<&'static str> {
    let name = name.to_ascii_lowercase();
    let name = name.trim_end_matches(".gz");
    let has_ending = |endings: &[&str]| endings.iter().any(|ending| name.ends_with(ending));
    let by_ending = BY_ENDING.iter().find(|(endings, _)| has_ending(endings));
    let has = |word: &str| memchr::memmem::find(head, word.as_bytes()).is_some();
    Some(match head {
        [0x01, 0xa1, ..] => THERMO,
        _ if let Some((_, advice)) = by_ending => advice,
        [0xff, 0xfe, ..] | [0xfe, 0xff, ..] => "it is in UTF-16, so save it as UTF-8",
        [b'P', b'K', 3, 4, ..] | [b'B', b'Z', b'h', ..] => UNPACK,
        [0xfd, b'7', b'z', ..] | [b'7', b'z', 0xbc, ..] | [0x28, 0xb5, 0x2f, 0xfd, ..] => UNPACK,
        [0x1f, 0x8b, ..] => "it is gzipped twice, so unpack it once",
        [0x89, b'H', b'D', b'F', ..] => "if it is mz5 or mzMLb, convert it to mzML with msconvert",
        [b'P', b'A', b'R', b'1', ..] => "it is a Parquet table, but is empty or damaged",
        [b'{', ..] => "if it is mzSpecLib JSON, convert it to the text form",
        [b'<', ..] => BY_XML_ROOT.iter().find(|(root, _)| has(root))?.1,
        [b'H', b'\t', ..] => MS2,
        _ if head.starts_with(SQLITE_MAGIC) => {
            "it is an SQLite database, but not a blib library, nor one of EncyclopeDIA"
        }
        _ if head.starts_with(b"MIME-Version") => {
            "it is Mascot's result file. Export it from Mascot as mzIdentML or pepXML"
        }
        _ if name.ends_with(".raw") => THERMO,
        _ => return None,
    })
}

pub(crate) fn for_folder(folder: &Path) -> &'static str {
    let holds = |names: &[&str]| names.iter().any(|name| folder.join(name).exists());
    let ending = folder.extension().unwrap_or_default().to_ascii_lowercase();
    if holds(&["analysis.tdf", "analysis.tsf"]) {
        TIMS_TOF
    } else if holds(&["analysis.baf", "Analysis.baf", "analysis.yep", "Analysis.yep"]) {
        BRUKER
    } else if holds(&["AcqData"]) {
        AGILENT
    } else if ending == "d" {
        "it is Bruker's or Agilent's raw data. Convert the whole folder to mzML with msconvert"
    } else if ending == "raw" {
        WATERS
    } else {
        "name the files in it, or run `spectramesh lab watch` on this folder"
    }
}
