//! The files that a run writes. Other tools use the same names, so a file is replaced or removed
//! only if its beginning shows it to be ours.

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::Path;

use crate::report::parquet_file;

/// A summary or an mzTab file has the coverage of all labs before its sign.
const BYTES_READ: u64 = 4 << 20;
const PARQUET: &str = "PAR1";

#[derive(Clone, Copy)]
pub(super) struct Output {
    pub name: &'static str,
    /// This and the `sign` are the same in every release that writes the file.
    pub beginning: &'static str,
    /// It comes later, where other tools' files begin alike.
    pub sign: &'static str,
}

const fn output(name: &'static str, beginning: &'static str, sign: &'static str) -> Output {
    Output { name, beginning, sign }
}

pub(super) const PSMS: Output =
    output("psms.tsv", "file\tid\tpeptide\tcharge\tq_value\tidentified\tconfident\t", "");
pub(super) const PEPTIDES: Output =
    output("peptides.tsv", "peptide\tq_value\tidentified\tconfident\t", "");
pub(super) const MZTAB: Output =
    output("results.mztab", "MTD\t", "\tsoftware[1]\t[,, SpectraMesh, ");
pub(super) const SSL: Output = output(
    "results.ssl",
    "file\tscan\tcharge\tsequence\tscore-type\tscore\n",
    "\tGENERIC Q-VALUE\t",
);
pub(super) const PIN: Output = output("psms.pin", "SpecId\t", "\tmargin\tevidence\tcosine\t");
pub(super) const REPORT: Output =
    output("report.html", "<!doctype html>", "<title>SpectraMesh identification report</title>");
pub(super) const SUMMARY: Output = output("summary.json", "{", "\"confident_spectra\":");
pub(super) const MZID: Output = output(
    "results.mzid",
    r#"<?xml version="1.0" encoding="UTF-8"?>
<MzIdentML xmlns="http://psidev.info/psi/pi/mzIdentML/1.2" id="SpectraMesh" version="1.2.0">"#,
    "",
);
pub(super) const PROTEINS: Output = output(
    "proteins.tsv",
    "proteins\tdescription\thas_identified_peptide\tbest_peptide_q_value\t",
    "",
);
pub(super) const VARIANTS: Output = output(
    "variants.tsv",
    "file\tid\tpeptide\tcharge\tdelta_mass\tsite\texplanation\tconfident\t",
    "",
);
pub(super) const SAMPLES: Output =
    output("samples.tsv", "file\tproteins\tstate\tprotein_q_value\t", "");
pub(super) const PSM_UTILS: Output = output(
    "psm_utils.tsv",
    "peptidoform\tspectrum_id\trun\tis_decoy\tscore\tqvalue\t",
    "\tmeta:identified\trescoring:margin\t",
);
/// The sign is the comment of its gzip header.
pub(super) const SAVED: Output = output("mergeable.jsonl.gz", "", "SpectraMesh identification");

pub(super) fn refuse_strangers(folder: &Path, all: impl Iterator<Item = Output>) -> io::Result<()> {
    let mut names = Vec::new();
    for output in all {
        if output.is_ours(folder)? == Some(false) {
            names.push(output.name);
        }
    }
    if names.is_empty() {
        return Ok(());
    }
    Err(io::Error::new(
        io::ErrorKind::AlreadyExists,
        format!(
            "the results would replace {}, which `identify` has not written. Move that away, or \
             give -o another folder",
            names.join(", ")
        ),
    ))
}

impl Output {
    /// Its sign is in its metadata.
    pub fn parquet(name: &'static str) -> Output {
        output(name, PARQUET, "")
    }

    /// An earlier run's file would pass for that of a later one, which writes none.
    pub fn remove_if_ours(&self, folder: &Path) -> io::Result<()> {
        match self.is_ours(folder)? {
            Some(true) => fs::remove_file(folder.join(self.name)),
            _ => Ok(()),
        }
    }

    /// `None` if there is no such file, or an empty one.
    fn is_ours(&self, folder: &Path) -> io::Result<Option<bool>> {
        let (path, mut bytes) = (folder.join(self.name), Vec::new());
        if path.is_file() {
            File::open(&path)?.take(BYTES_READ).read_to_end(&mut bytes)?;
        }
        Ok(match String::from_utf8_lossy(&bytes).strip_prefix(self.beginning) {
            _ if bytes.is_empty() => None,
            Some(_) if self.beginning == PARQUET => Some(parquet_file::is_ours(File::open(path)?)),
            rest => Some(rest.is_some_and(|rest| rest.is_empty() || rest.contains(self.sign))),
        })
    }
}
